-- The part of PostgreSQL's system catalogs that clients read to list tables and columns, in SQLite's SQL.
-- SystemCatalog has filled layout_table, layout_column and layout_type. An empty line ends a statement.
-- A column's declared type is a name for CatalogType.parseName. A column without one holds text.
-- The OIDs 10, 11 and 2200 are those of PostgreSQL's first role, pg_catalog and public.

CREATE TABLE pg_namespace (oid oid, nspname text, nspowner oid DEFAULT 10, nspacl text_array);

INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_database (oid oid DEFAULT 5, datname text, datdba oid DEFAULT 10, encoding int DEFAULT 6,
  datlocprovider char DEFAULT 'c', datistemplate bool DEFAULT 0, datallowconn bool DEFAULT 1,
  datconnlimit int DEFAULT -1, dattablespace oid DEFAULT 1663, datcollate text DEFAULT 'C', datctype text DEFAULT 'C',
  daticulocale text, datacl text_array);

INSERT INTO pg_database (datname) VALUES (current_database());

CREATE TABLE pg_tablespace (oid oid, spcname text, spcowner oid, spcacl text_array, spcoptions text_array);

INSERT INTO pg_tablespace VALUES (1663, 'pg_default', 10, NULL, NULL);

CREATE TABLE pg_roles (oid oid DEFAULT 10, rolname text, rolsuper bool DEFAULT 0, rolinherit bool DEFAULT 1,
  rolcreaterole bool DEFAULT 0, rolcreatedb bool DEFAULT 0, rolcanlogin bool DEFAULT 1, rolreplication bool DEFAULT 0,
  rolconnlimit int DEFAULT -1, rolvaliduntil text, rolbypassrls bool DEFAULT 0);

INSERT INTO pg_roles (rolname) VALUES (current_database());

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_roles;

CREATE TABLE pg_type (oid oid, typname text, typlen int, typcategory char, typnamespace oid DEFAULT 11,
  typowner oid DEFAULT 10, typbyval bool DEFAULT 0, typtype char DEFAULT 'b', typispreferred bool DEFAULT 0,
  typisdefined bool DEFAULT 1, typdelim char DEFAULT ',', typrelid oid DEFAULT 0, typelem oid DEFAULT 0,
  typarray oid DEFAULT 0, typinput text AS (typname || 'in'), typoutput text AS (typname || 'out'),
  typreceive text AS (typname || 'recv'), typsend text AS (typname || 'send'), typalign char DEFAULT 'i',
  typstorage char DEFAULT 'p', typnotnull bool DEFAULT 0, typbasetype oid DEFAULT 0, typtypmod int DEFAULT -1,
  typndims int DEFAULT 0, typcollation oid DEFAULT 0, typdefault text, typacl text_array);

INSERT INTO pg_type (oid, typname, typlen, typcategory) SELECT oid, name, byte_count, category FROM layout_type;

-- The JDBC driver reads the longest identifier's length from this type.
INSERT INTO pg_type (oid, typname, typlen, typcategory) VALUES (19, 'name', 64, 'S');

CREATE TABLE pg_class (oid oid PRIMARY KEY, relname text, relnatts int, relnamespace oid DEFAULT 2200,
  reltype oid DEFAULT 0, reloftype oid DEFAULT 0, relowner oid DEFAULT 10, relam oid DEFAULT 0,
  reltablespace oid DEFAULT 0, relpages int DEFAULT 0, reltuples numeric DEFAULT -1, reltoastrelid oid DEFAULT 0,
  relhasindex bool DEFAULT 0, relisshared bool DEFAULT 0, relpersistence char DEFAULT 'p', relkind char DEFAULT 'r',
  relchecks int DEFAULT 0, relhasrules bool DEFAULT 0, relhastriggers bool DEFAULT 0, relhassubclass bool DEFAULT 0,
  relrowsecurity bool DEFAULT 0, relforcerowsecurity bool DEFAULT 0, relispopulated bool DEFAULT 1,
  relreplident char DEFAULT 'd', relispartition bool DEFAULT 0, relacl text_array, reloptions text_array, relpartbound text);

INSERT INTO pg_class (oid, relname, relnatts) SELECT oid, name, column_count FROM layout_table;

CREATE TABLE pg_attribute (attrelid oid, attname text, atttypid oid, attlen int, attnum int,
  attstattarget int DEFAULT -1, attndims int DEFAULT 0, atttypmod int DEFAULT -1, attstorage char DEFAULT 'p',
  attcompression char DEFAULT '', attnotnull bool DEFAULT 0, atthasdef bool DEFAULT 0, attidentity char DEFAULT '',
  attgenerated char DEFAULT '', attisdropped bool DEFAULT 0, attislocal bool DEFAULT 1, attinhcount int DEFAULT 0,
  attcollation oid DEFAULT 0, attacl text_array, attoptions text_array, attfdwoptions text_array, PRIMARY KEY (attrelid, attnum));

INSERT INTO pg_attribute (attrelid, attname, atttypid, attlen, attnum)
SELECT c.table_oid, c.name, c.type_oid, t.byte_count, c.number
FROM layout_column c JOIN layout_type t ON t.oid = c.type_oid;

CREATE TABLE pg_description (objoid oid, classoid oid, objsubid int, description text, PRIMARY KEY (objoid, objsubid));

INSERT INTO pg_description
SELECT table_oid, to_regclass('pg_class'), number, col_description(table_oid, number) AS description
FROM layout_column WHERE description IS NOT NULL;

CREATE VIEW pg_settings AS
SELECT key AS name, value AS setting FROM json_each(list_settings());

CREATE TABLE pg_get_keywords (word text);

INSERT INTO pg_get_keywords VALUES ('ilike'), ('limit'), ('offset');

-- These stay empty. A peer's keys and constraints do not hold for the rows of the network.
CREATE TABLE pg_am (oid oid, amname text, amtype char);

CREATE TABLE pg_attrdef (oid oid, adrelid oid, adnum int, adbin text);

CREATE TABLE pg_collation (oid oid, collname text, collnamespace oid);

CREATE TABLE pg_constraint (oid oid, conname text, connamespace oid, contype char, conrelid oid, contypid oid,
  conindid oid, confrelid oid, conkey int_array, confkey int_array, conbin text);

CREATE TABLE pg_depend (classid oid, objid oid, objsubid int, refclassid oid, refobjid oid, refobjsubid int,
  deptype char);

CREATE TABLE pg_enum (oid oid, enumtypid oid, enumsortorder int, enumlabel text);

CREATE TABLE pg_index (indexrelid oid, indrelid oid, indisunique bool, indisprimary bool, indkey int_array);

CREATE TABLE pg_inherits (inhrelid oid, inhparent oid, inhseqno int);

CREATE TABLE pg_proc (oid oid, proname text, pronamespace oid);

CREATE TABLE pg_shdescription (objoid oid, classoid oid, description text);

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, relname AS tablename, current_database() AS tableowner, NULL AS tablespace,
  relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_class;

ATTACH ':memory:' AS information_schema;

CREATE TABLE information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, current_database() AS schema_owner
FROM pg_namespace;

CREATE TABLE information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relname AS table_name,
  'BASE TABLE' AS table_type, 'NO' AS is_insertable_into
FROM pg_class;

CREATE TABLE information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relname AS table_name, attname AS column_name,
  attnum AS ordinal_position, NULL AS column_default, 'YES' AS is_nullable, format_type(atttypid, -1) AS data_type,
  CAST(NULL AS int) AS character_maximum_length, CAST(NULL AS int) AS numeric_precision,
  CAST(NULL AS int) AS numeric_scale, typname AS udt_name
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
ORDER BY c.oid, attnum;
