-- The part of PostgreSQL's system catalogs that clients read to list tables and columns, in SQLite's SQL.
-- SystemCatalog has filled layout_table, layout_column and layout_type. An empty line ends a statement.
-- The OIDs 10, 11 and 2200 are those of PostgreSQL's first role, pg_catalog and public.

CREATE TABLE pg_boolean (value bool);

INSERT INTO pg_boolean VALUES (0), (1);

CREATE TABLE pg_namespace (oid int, nspname text, nspowner int DEFAULT 10, nspacl text);

INSERT INTO pg_namespace (oid, nspname) VALUES (11, 'pg_catalog'), (2200, 'public');

CREATE TABLE pg_database (oid int DEFAULT 5, datname text, datdba int DEFAULT 10, encoding int DEFAULT 6,
  datlocprovider text DEFAULT 'c', datistemplate bool DEFAULT 0, datallowconn bool DEFAULT 1,
  datconnlimit int DEFAULT -1, dattablespace int DEFAULT 1663, datcollate text DEFAULT 'C', datctype text DEFAULT 'C',
  daticulocale text, datacl text);

INSERT INTO pg_database (datname) VALUES (current_database());

CREATE TABLE pg_tablespace (oid int, spcname text, spcowner int, spcacl text, spcoptions text);

INSERT INTO pg_tablespace VALUES (1663, 'pg_default', 10, NULL, NULL);

CREATE TABLE pg_roles (oid int DEFAULT 10, rolname text, rolsuper bool DEFAULT 0, rolinherit bool DEFAULT 1,
  rolcreaterole bool DEFAULT 0, rolcreatedb bool DEFAULT 0, rolcanlogin bool DEFAULT 1, rolreplication bool DEFAULT 0,
  rolconnlimit int DEFAULT -1, rolvaliduntil text, rolbypassrls bool DEFAULT 0);

INSERT INTO pg_roles (rolname) VALUES (current_database());

CREATE VIEW pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper FROM pg_roles;

CREATE TABLE pg_type (oid int, typname text, typlen int, typcategory text, typnamespace int DEFAULT 11,
  typowner int DEFAULT 10, typbyval bool DEFAULT 0, typtype text DEFAULT 'b', typispreferred bool DEFAULT 0,
  typisdefined bool DEFAULT 1, typdelim text DEFAULT ',', typrelid int DEFAULT 0, typelem int DEFAULT 0,
  typarray int DEFAULT 0, typinput text AS (typname || 'in'), typoutput text AS (typname || 'out'),
  typreceive text AS (typname || 'recv'), typsend text AS (typname || 'send'), typalign text DEFAULT 'i',
  typstorage text DEFAULT 'p', typnotnull bool DEFAULT 0, typbasetype int DEFAULT 0, typtypmod int DEFAULT -1,
  typndims int DEFAULT 0, typcollation int DEFAULT 0, typdefault text, typacl text);

INSERT INTO pg_type (oid, typname, typlen, typcategory) SELECT oid, name, byte_count, category FROM layout_type;

-- The JDBC driver reads the longest identifier's length from this type.
INSERT INTO pg_type (oid, typname, typlen, typcategory) VALUES (19, 'name', 64, 'S');

CREATE TABLE pg_class (oid int PRIMARY KEY, relname text, relnatts int, relnamespace int DEFAULT 2200,
  reltype int DEFAULT 0, reloftype int DEFAULT 0, relowner int DEFAULT 10, relam int DEFAULT 0,
  reltablespace int DEFAULT 0, relpages int DEFAULT 0, reltuples int DEFAULT -1, reltoastrelid int DEFAULT 0,
  relhasindex bool DEFAULT 0, relisshared bool DEFAULT 0, relpersistence text DEFAULT 'p', relkind text DEFAULT 'r',
  relchecks int DEFAULT 0, relhasrules bool DEFAULT 0, relhastriggers bool DEFAULT 0, relhassubclass bool DEFAULT 0,
  relrowsecurity bool DEFAULT 0, relforcerowsecurity bool DEFAULT 0, relispopulated bool DEFAULT 1,
  relreplident text DEFAULT 'd', relispartition bool DEFAULT 0, relacl text, reloptions text, relpartbound text);

INSERT INTO pg_class (oid, relname, relnatts) SELECT oid, name, column_count FROM layout_table;

CREATE TABLE pg_attribute (attrelid int, attname text, atttypid int, attlen int, attnum int,
  attstattarget int DEFAULT -1, attndims int DEFAULT 0, atttypmod int DEFAULT -1, attstorage text DEFAULT 'p',
  attcompression text DEFAULT '', attnotnull bool DEFAULT 0, atthasdef bool DEFAULT 0, attidentity text DEFAULT '',
  attgenerated text DEFAULT '', attisdropped bool DEFAULT 0, attislocal bool DEFAULT 1, attinhcount int DEFAULT 0,
  attcollation int DEFAULT 0, attacl text, attoptions text, attfdwoptions text, PRIMARY KEY (attrelid, attnum));

INSERT INTO pg_attribute (attrelid, attname, atttypid, attlen, attnum)
SELECT c.table_oid, c.name, c.type_oid, t.byte_count, c.number
FROM layout_column c JOIN layout_type t ON t.oid = c.type_oid;

CREATE TABLE pg_description (objoid int, classoid int, objsubid int, description text, PRIMARY KEY (objoid, objsubid));

INSERT INTO pg_description
SELECT table_oid, to_regclass('pg_class'), number, col_description(table_oid, number) AS description
FROM layout_column WHERE description IS NOT NULL;

CREATE VIEW pg_settings AS
SELECT key AS name, value AS setting FROM json_each(list_settings());

CREATE TABLE pg_get_keywords (word text);

INSERT INTO pg_get_keywords VALUES ('ilike'), ('limit'), ('offset');

-- These stay empty. A peer's keys and constraints do not hold for the rows of the network.
CREATE TABLE pg_am (oid int, amname text, amtype text);

CREATE TABLE pg_attrdef (oid int, adrelid int, adnum int, adbin text);

CREATE TABLE pg_collation (oid int, collname text, collnamespace int);

CREATE TABLE pg_constraint (oid int, conname text, connamespace int, contype text, conrelid int, contypid int,
  conindid int, confrelid int, conkey text, confkey text, conbin text);

CREATE TABLE pg_depend (classid int, objid int, objsubid int, refclassid int, refobjid int, refobjsubid int,
  deptype text);

CREATE TABLE pg_enum (oid int, enumtypid int, enumsortorder int, enumlabel text);

CREATE TABLE pg_index (indexrelid int, indrelid int, indisunique bool, indisprimary bool, indkey text);

CREATE TABLE pg_inherits (inhrelid int, inhparent int, inhseqno int);

CREATE TABLE pg_proc (oid int, proname text, pronamespace int);

CREATE TABLE pg_shdescription (objoid int, classoid int, description text);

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
  NULL AS character_maximum_length, NULL AS numeric_precision, NULL AS numeric_scale, typname AS udt_name
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
ORDER BY c.oid, attnum;
