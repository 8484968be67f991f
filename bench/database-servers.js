// Scratch PostgreSQL and MariaDB servers on loopback. Each holds a copy of one generated SQLite database.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const DATABASE = "catalog";
const isRoot = process.getuid?.() === 0;

/** @param {string} program @param {(string | number)[]} args */
export async function runCommand(program, ...args) {
  return (
    await promisify(execFile)(program, args.map(String), { cwd: "/", maxBuffer: 1 << 26 })
  ).stdout.trim();
}

/** @param {string} file @param {string} sql @returns {Promise<any[]>} */
export async function querySqlite(file, sql) {
  return JSON.parse((await runCommand("sqlite3", "-json", file, sql)) || "[]");
}

/**
 * Returns the name, the table and the first column of each index that CREATE INDEX made.
 * @param {string} file @returns {Promise<Index[]>}
 */
export function listIndexes(file) {
  return querySqlite(
    file,
    `SELECT m.name, m.tbl_name AS "table", i.name AS "column" FROM sqlite_master m, pragma_index_info(m.name) i
     WHERE m.type = 'index' AND m.sql IS NOT NULL AND i.seqno = 0`,
  );
}

/**
 * @typedef {{name: string, table: string, column: string}} Index
 * @typedef {PostgresServer | MariaDbServer} DatabaseServer
 */

class Server {
  /** @param {string} directory @param {number} port */
  constructor(directory, port) {
    this.directory = directory;
    this.port = port;
  }

  /**
   * Copies sqliteFile on the first start in this directory.
   * @this {DatabaseServer} @param {string} sqliteFile
   */
  async startServer(sqliteFile) {
    const markerFile = `${this.directory}.loaded`;
    if (!existsSync(markerFile)) {
      rmSync(this.directory, { recursive: true, force: true });
      mkdirSync(this.directory, { recursive: true });
      await this.initializeDirectory();
    }
    await this.startProcess();
    if (!existsSync(markerFile)) {
      await this.executeSql(`CREATE DATABASE ${DATABASE}`, this.systemDatabase);
      await this.copyDatabase(sqliteFile);
      writeFileSync(markerFile, "");
    }
  }

  /** @this {DatabaseServer} @param {string} sql */
  executeSql(sql, database = DATABASE) {
    return runCommand(...this.formatClientCommand(sql, database));
  }

  /**
   * Changes the server's change token, and no answer.
   * @this {DatabaseServer}
   */
  commitWrite() {
    return this.executeSql("UPDATE write_counter SET revision = revision + 1");
  }

  /** @this {DatabaseServer} @param {string} file */
  async copyDatabase(file) {
    const tables = await querySqlite(
      file,
      "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'sqlite%'",
    );
    for (const { name } of tables) {
      await this.copyTable(file, name);
    }
    const foreignKeys = await querySqlite(
      file,
      "SELECT m.name, k.* FROM sqlite_master m, pragma_foreign_key_list(m.name) k",
    );
    const statements = [
      ...(await listIndexes(file)).map(
        ({ name, table, column }) => `CREATE INDEX "${name}" ON "${table}" ("${column}")`,
      ),
      ...foreignKeys.map(
        (key) =>
          `ALTER TABLE "${key.name}" ADD FOREIGN KEY ("${key.from}") REFERENCES "${key.table}" ("${key.to}")`,
      ),
      "CREATE TABLE write_counter AS SELECT 0 AS revision",
    ];
    await this.executeSql(statements.join("; "));
    await this.analyzeTables(tables.map(({ name }) => `"${name}"`));
  }

  /**
   * The generated values contain no tab, newline or backslash.
   * @this {DatabaseServer} @param {string} file @param {string} table
   */
  async copyTable(file, table) {
    const columns = await querySqlite(file, `SELECT * FROM pragma_table_info('${table}')`);
    const definitions = columns.map(
      ({ name, type }) => `"${name}" ${type === "TEXT" ? this.textType : type}`,
    );
    const keyColumns = columns.filter(({ pk }) => pk).map(({ name }) => `"${name}"`);
    if (keyColumns.length > 0) {
      definitions.push(`PRIMARY KEY (${keyColumns})`);
    }
    const sql = `CREATE TABLE "${table}" (${definitions}); ${this.formatLoad(table)}`;
    const pipeline = String.raw`sqlite3 -tabs -nullvalue '\N' "$0" "$1" | "${"$"}{@:2}"`;
    await runCommand(
      "bash",
      "-o",
      "pipefail",
      "-c",
      pipeline,
      file,
      `SELECT * FROM "${table}"`,
      ...this.formatClientCommand(sql, DATABASE),
    );
  }
}

export class PostgresServer extends Server {
  systemDatabase = "postgres";
  textType = "TEXT";

  formatSettings(port = this.port) {
    return `database: jdbc:postgresql://127.0.0.1:${port}/${DATABASE}\ndatabase_user: postgres\n`;
  }

  /** @param {string} sql @param {string} database @returns {[string, ...string[]]} */
  formatClientCommand(sql, database) {
    return ["psql", "-XqAt", `postgresql://postgres@127.0.0.1:${this.port}/${database}`, "-c", sql];
  }

  /** @param {string} table */
  formatLoad(table) {
    return `COPY "${table}" FROM STDIN`;
  }

  /**
   * PostgreSQL refuses to run as root.
   * @param {string} tool @param {string[]} args
   */
  runTool(tool, ...args) {
    const binDirectory =
      process.env.POSTGRES_BIN ??
      `/usr/lib/postgresql/${Math.max(...readdirSync("/usr/lib/postgresql").map(Number))}/bin`;
    const prefix = isRoot ? ["runuser", "-u", "postgres", "--"] : [];
    return runCommand("env", ...prefix, `${binDirectory}/${tool}`, "-D", this.directory, ...args);
  }

  async initializeDirectory() {
    if (isRoot) {
      await runCommand("chown", "postgres", this.directory);
    }
    await this.runTool("initdb", "-Upostgres", "-Atrust", "-EUTF8", "--locale=C", "--no-sync");
  }

  async startProcess() {
    const settings = [
      `port=${this.port}`,
      "listen_addresses=127.0.0.1",
      "unix_socket_directories=",
      "fsync=off",
      "shared_preload_libraries=pg_stat_statements",
    ];
    await this.runTool(
      "pg_ctl",
      "start",
      "-l",
      `${this.directory}/server.log`,
      "-o",
      `-c ${settings.join(" -c ")}`,
    );
  }

  async stopServer() {
    if (existsSync(`${this.directory}/postmaster.pid`)) {
      await this.runTool("pg_ctl", "stop", "-mfast");
    }
  }

  /** Also vacuums, so that autovacuum does not commit during a measurement. */
  async analyzeTables() {
    await this.executeSql("CREATE EXTENSION pg_stat_statements", this.systemDatabase);
    await this.executeSql("VACUUM ANALYZE");
  }

  async countStatements() {
    return Number(
      await this.executeSql(
        "SELECT sum(calls) FROM pg_stat_statements(false)",
        this.systemDatabase,
      ),
    );
  }
}

export class MariaDbServer extends Server {
  systemDatabase = "mysql";
  textType = "VARCHAR(255)";

  formatSettings() {
    return `database: jdbc:mariadb://127.0.0.1:${this.port}/${DATABASE}\ndatabase_user: root\n`;
  }

  /** @param {string} sql @param {string} database @returns {[string, ...string[]]} */
  formatClientCommand(sql, database) {
    const options = `--no-defaults -N --local-infile --default-character-set=utf8mb4 -h127.0.0.1 -P${this.port} -uroot`;
    return [
      "mariadb",
      ...options.split(" "),
      "-e",
      `SET sql_mode = 'ANSI_QUOTES', foreign_key_checks = 0; ${sql}`,
      database,
    ];
  }

  /** @param {string} table */
  formatLoad(table) {
    return `LOAD DATA LOCAL INFILE '/dev/stdin' INTO TABLE "${table}" CHARACTER SET utf8mb4`;
  }

  listOptions() {
    return [
      "--no-defaults",
      `--datadir=${this.directory}`,
      `--tmpdir=${this.directory}`,
      "--skip-name-resolve",
      "--innodb-log-file-size=16M",
      "--innodb-flush-log-at-trx-commit=0",
      "--innodb-use-native-aio=0",
      "--innodb-buffer-pool-size=32M",
      "--key-buffer-size=1M",
      "--aria-pagecache-buffer-size=4M",
    ];
  }

  async initializeDirectory() {
    await runCommand(
      "mariadb-install-db",
      ...this.listOptions(),
      "--auth-root-authentication-method=normal",
    );
  }

  async startProcess() {
    const options = [
      ...this.listOptions(),
      `--port=${this.port}`,
      "--bind-address=127.0.0.1",
      "--socket=server.sock",
      "--log-error=server.log",
      "--character-set-server=utf8mb4",
      ...(isRoot ? ["--user=root"] : []),
    ];
    this.process = spawn("mariadbd", options, {
      stdio: "ignore",
      env: { PATH: `${process.env.PATH}:/usr/sbin` },
    });
    this.exit = once(this.process, "exit");
    while (!(await this.executeSql("SELECT 1", this.systemDatabase).catch(() => ""))) {
      if (await Promise.race([this.exit, sleep(200)])) {
        throw new Error(`mariadbd has exited; see ${this.directory}/server.log`);
      }
    }
  }

  async stopServer() {
    this.process?.kill();
    await this.exit;
  }

  /** @param {string[]} tables */
  async analyzeTables(tables) {
    await this.executeSql(`ANALYZE TABLE ${tables}`);
  }

  async countStatements() {
    return Number((await this.executeSql("SHOW GLOBAL STATUS LIKE 'Questions'")).split("\t")[1]);
  }
}
