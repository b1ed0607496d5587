// Each scenario runs on the bare pool, in runLocal and in a global transaction. The results, the
// rows and the state of the pool's sessions are equal, or the global transaction rolls back.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import { integer, pgTable, text } from "drizzle-orm/pg-core";
import knex from "knex";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";
import { type Database, Quorate, RolledBackError } from "../src/index.js";
import { Deployment } from "./deployment.js";
import { waitUntil } from "./processes.js";

type Source = Pick<pg.Pool, "query">;
type Scenario = (pool: pg.Pool) => Promise<unknown>;

const OPTIONS = { timeoutMs: 120_000 };
const INITIAL_ROWS = ["wallet 100"];
const deployment = new Deployment();
let observer: pg.Pool;
let quorate: Quorate;

before(async () => {
  await deployment.startProcesses();
  const { port, password } = deployment.account;
  observer = new pg.Pool(deployment.account);
  await observer.query(`
    CREATE TABLE entry (name text PRIMARY KEY, amount int DEFAULT 0 CHECK (amount >= 0));
    CREATE SCHEMA tenant;
    CREATE TABLE tenant.entry (LIKE entry INCLUDING ALL);
    CREATE ROLE merchant;
    CREATE TABLE payment (id int UNIQUE DEFERRABLE);
    CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
      INSERT INTO entry VALUES (concat_ws(' ', NEW.id, current_user, nullif(current_setting('shop.author', true), '')), NEW.id);
      RETURN NULL;
    END$$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON payment INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION add_audit();
    GRANT ALL ON entry, payment TO merchant;
    CREATE FUNCTION insert_locally() RETURNS void LANGUAGE sql AS $$INSERT INTO entry VALUES ('local', 0)$$;
    CREATE VIEW new_entry AS SELECT CAST(insert_locally() AS text);
    CREATE FUNCTION send_signal() RETURNS void LANGUAGE sql AS $$SELECT pg_notify('parcels', '')$$;
    CREATE FUNCTION announce_parcel() RETURNS void LANGUAGE sql AS 'SELECT send_signal()';
    CREATE FUNCTION lock_wallet() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(7)';
    CREATE EXTENSION postgres_fdw;
    CREATE SERVER loopback FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '${port}', dbname 'postgres');
    CREATE USER MAPPING FOR postgres SERVER loopback OPTIONS (user 'postgres', password '${password}');
    CREATE FOREIGN TABLE remote_entry (name text, amount int) SERVER loopback OPTIONS (table_name 'entry');
    CREATE FUNCTION insert_remotely() RETURNS void LANGUAGE sql AS $$INSERT INTO remote_entry VALUES ('remote', 0)$$`);
  quorate = new Quorate({ gatewayUrl: deployment.gatewayUrl });
});

after(async () => {
  quorate.close();
  await observer.end();
  await deployment.stopProcesses();
});

async function observeRun(mode: "bare" | "local" | "global", scenario: Scenario) {
  await observer.query(
    "TRUNCATE entry, tenant.entry, payment; INSERT INTO entry VALUES ('wallet', 100)",
  );
  const pool = new pg.Pool({ ...deployment.account, idleTimeoutMillis: 0 });
  const database = mode === "bare" ? undefined : quorate.wrapPool(pool);
  const runScenario = () => scenario((database ?? pool) as pg.Pool);
  try {
    const outcome = await (
      mode === "global"
        ? quorate.runTransaction(OPTIONS, runScenario)
        : (database?.runLocal(runScenario) ?? runScenario())
    ).then(
      (result) => ({ result, failure: undefined }),
      (failure: Error) => ({ result: undefined, failure: failure.message }),
    );
    await waitUntil(async () => {
      const { rowCount } = await observer.query(
        `SELECT FROM pg_prepared_xacts
         UNION ALL SELECT FROM pg_stat_activity WHERE state LIKE 'idle in transaction%'
         UNION ALL SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 7`,
      );
      return rowCount === 0 && pool.idleCount === pool.totalCount;
    }, 20_000);
    const { rows } = await observer.query<{ text: string }>(
      `SELECT name || ' ' || amount AS text FROM entry
       UNION ALL SELECT 'tenant ' || name FROM tenant.entry ORDER BY 1`,
    );
    return { ...outcome, rows: rows.map((row) => row.text) };
  } finally {
    void pool.end();
  }
}

/** With `rollbackReason`, the global transaction must roll back with such a message. */
function addScenario(name: string, scenario: Scenario, rollbackReason?: RegExp): void {
  test(name, async () => {
    const expected = await observeRun("bare", scenario);
    assert.equal(expected.failure, undefined);
    assert.deepEqual(await observeRun("local", scenario), expected);
    const actual = await observeRun("global", scenario);
    if (rollbackReason === undefined) {
      assert.deepEqual(actual, expected);
    } else {
      assert.match(actual.failure ?? "a commit", rollbackReason);
      assert.deepEqual(actual.rows, INITIAL_ROWS);
    }
  });
}

function insertEntry(source: Source, name: string) {
  return source.query("INSERT INTO entry VALUES ($1)", [name]);
}

async function useClient<T>(pool: pg.Pool, work: (client: pg.PoolClient) => Promise<T>) {
  const client = await pool.connect();
  try {
    return await work(client);
  } finally {
    client.release();
  }
}

/** Runs the statements on one client, and returns the command or the SQLSTATE of each. */
function runStatements(pool: pg.Pool, ...statements: string[]): Promise<unknown[]> {
  return useClient(pool, async (client) => {
    const results = [];
    for (const statement of statements) {
      results.push(
        await client.query(statement).then(
          ({ command, rows }) => [command, rows],
          (failure: pg.DatabaseError) => failure.code,
        ),
      );
    }
    return results;
  });
}

const INSERT_SQL = "INSERT INTO entry VALUES ('order')";
const OVERDRAFT_SQL = "UPDATE entry SET amount = amount - 500 WHERE name = 'wallet'";
const LOCK_SQL = "SELECT amount FROM entry WHERE name = 'wallet' FOR UPDATE";
const ROLLED_BACK_WRITE = /had tried to write was rolled back/;

const STATEMENT_SCENARIOS: [string[], RegExp?][] = [
  [["BEGIN", INSERT_SQL, "COMMIT", "COMMIT", "ROLLBACK"]],
  [["begin transaction;", "BEGIN", INSERT_SQL, "END WORK"]],
  [[INSERT_SQL, "BEGIN", "SELECT 1 / 0", "SELECT 1", "COMMIT", "SELECT 2"]],
  [[INSERT_SQL, "BEGIN", LOCK_SQL, "ROLLBACK"]],
  [["BEGIN", "SAVEPOINT a", OVERDRAFT_SQL, "ROLLBACK TO a", INSERT_SQL, "COMMIT"]],
  [["BEGIN", "SAVEPOINT a", "COMMIT", INSERT_SQL, "BEGIN", "ROLLBACK TO a", "ROLLBACK"]],
  [["INSERT INTO entry VALUES ('a; ROLLBACK; BEGIN'), (E'\\'; END'), ($x$; COMMIT$x$)"]],
  [[`DO $$DECLARE n int; BEGIN ${INSERT_SQL}; END$$`]],
  [["BEGIN", "SET LOCAL search_path TO tenant", INSERT_SQL, "COMMIT", INSERT_SQL]],
  [["BEGIN", "SELECT set_config('search_path', 'tenant', true)", "COMMIT", INSERT_SQL]],
  [["BEGIN", "SET LOCAL shop.tenant = 'a'", "COMMIT", "SHOW shop.tenant"]],
  [["BEGIN", "SET TRANSACTION READ ONLY", "SELECT 1", "COMMIT", INSERT_SQL]],
  [["BEGIN", "SET TRANSACTION READ ONLY", INSERT_SQL, "ROLLBACK"], ROLLED_BACK_WRITE],
  [[INSERT_SQL, OVERDRAFT_SQL], /a query failed \(23514\)/],
  [[INSERT_SQL, "BEGIN", OVERDRAFT_SQL, "ROLLBACK"], ROLLED_BACK_WRITE],
  [[INSERT_SQL, "BEGIN", OVERDRAFT_SQL, "COMMIT"], ROLLED_BACK_WRITE],
  [["BEGIN", INSERT_SQL, "ROLLBACK"], ROLLED_BACK_WRITE],
  [["SELECT 1; BEGIN", INSERT_SQL, "ROLLBACK"], /refused/],
  [["SELECT 1; /* text */ START TRANSACTION", INSERT_SQL, "ROLLBACK"], /refused/],
  [["SELECT 'a\\'; BEGIN; SELECT '\\'", INSERT_SQL, "ROLLBACK"], /refused/],
  [["SAVEPOINT a", INSERT_SQL, "ROLLBACK TO a"], /refused/],
  [["BEGIN", "SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)", "ROLLBACK"], /57014/],
  [["BEGIN", "SELECT jsonb_array_length('[]')", "ROLLBACK", INSERT_SQL]],
  [[INSERT_SQL, "BEGIN", "SELECT jsonb_array_length('[]')", "ROLLBACK"]],
  [["BEGIN", LOCK_SQL, "SELECT initcap('a')", "ROLLBACK", INSERT_SQL]],
  [[INSERT_SQL, "BEGIN", "SELECT jsonb_array_length('1')", "ROLLBACK"]],
  [["BEGIN", LOCK_SQL, "SELECT insert_locally()", "ROLLBACK"], ROLLED_BACK_WRITE],
  [["BEGIN", "SELECT insert_locally()", "ROLLBACK"], ROLLED_BACK_WRITE],
  [["BEGIN", "SELECT insert_locally()", "SELECT 1 / 0", "ROLLBACK"], ROLLED_BACK_WRITE],
  [["BEGIN", "SELECT insert_remotely()", "ROLLBACK"], ROLLED_BACK_WRITE],
  [["SELECT insert_remotely()"], /could not be prepared/],
  [["SELECT pg_notify('parcels', '')"], /could not be prepared/],
  [["SELECT announce_parcel()"], /could not be prepared/],
  [["BEGIN", "SELECT * FROM new_entry", "ROLLBACK"], ROLLED_BACK_WRITE],
  [["SELECT pg_advisory_lock(7)", OVERDRAFT_SQL, "SELECT pg_advisory_unlock(7)"], /a query failed/],
];
for (const [statements, reason] of STATEMENT_SCENARIOS) {
  addScenario(statements.join(" | "), (pool) => runStatements(pool, ...statements), reason);
}

function formatPaymentSql(id: number): string {
  return `INSERT INTO payment VALUES (${id})`;
}

addScenario("deferred triggers get the role and settings of their own transaction", (pool) =>
  runStatements(
    pool,
    formatPaymentSql(1),
    ...["BEGIN", "SET LOCAL ROLE merchant", "SET LOCAL shop.author = 'alice'"],
    ...[formatPaymentSql(2), "COMMIT"],
    ...["BEGIN", formatPaymentSql(3), "SET LOCAL shop.author = 'bob'", "COMMIT"],
    ...["BEGIN", "SAVEPOINT a", formatPaymentSql(3), "ROLLBACK TO a", "COMMIT"],
    formatPaymentSql(4),
  ),
);

addScenario("deferred triggers do not get a later setting that follows a lock", (pool) =>
  runStatements(
    pool,
    formatPaymentSql(1),
    ...["BEGIN", LOCK_SQL, "SET LOCAL shop.author = 'alice'", "ROLLBACK"],
    ...["BEGIN", LOCK_SQL, "SET LOCAL shop.author = 'bob'", formatPaymentSql(2), "COMMIT"],
    formatPaymentSql(3),
    "SET LOCAL shop.author = 'carol'",
  ),
);

addScenario("an advisory lock that a stored function takes excludes another client", (pool) => {
  const debitWallet = () =>
    useClient(pool, async (client) => {
      await client.query("SELECT lock_wallet()");
      const { rows } = await client.query<{ amount: number }>("SELECT amount FROM entry");
      await client.query("UPDATE entry SET amount = $1", [(rows[0]?.amount ?? 0) - 1]);
      await client.query("SELECT pg_advisory_unlock(7)");
    });
  return Promise.all([debitWallet(), debitWallet(), debitWallet()]);
});

addScenario(
  "deferred triggers that fail at a local commit roll the transaction back",
  (pool) => runStatements(pool, "BEGIN", "SET LOCAL ROLE merchant", formatPaymentSql(-1), "COMMIT"),
  /23514/,
);

for (const text of [
  "SELECT set_config(key, value, true) FROM json_each_text($1::json)",
  "SELECT pg_catalog.set_config(json_object_keys($1::json), $1::json ->> json_object_keys($1::json), true)",
]) {
  addScenario(`settings with computed names end at the local commit: ${text}`, (pool) =>
    useClient(pool, async (client) => {
      const values = [{ search_path: "tenant", "shop.author": 'a"b' }];
      const showSettings = async () =>
        (await client.query<object>("SELECT current_schema, current_setting('shop.author')")).rows;
      await client.query("BEGIN");
      const { rows } = await client.query<object>({ name: "apply_settings", text, values });
      await client.query("SET LOCAL shop.author = 'c'");
      await insertEntry(client, "first");
      const localSettings = await showSettings();
      await client.query("COMMIT");
      await insertEntry(client, "second");
      return [rows, localSettings, await showSettings()];
    }),
  );
}

addScenario("an advisory lock of the session excludes only other advisory locks", (pool) => {
  const debitWallet = () =>
    useClient(pool, async (client) => {
      await client.query("SELECT pg_advisory_lock(7)");
      const { rows } = await pool.query<{ amount: number }>("SELECT amount FROM entry");
      const updateSql = `UPDATE entry SET amount = ${(rows[0]?.amount ?? 0) - 1}`;
      await runStatements(pool, "BEGIN", updateSql, "COMMIT");
      await client.query("SELECT pg_advisory_unlock(7)");
    });
  const debitInTransaction = () =>
    runStatements(
      pool,
      ...["BEGIN", "SELECT pg_advisory_xact_lock(7)"],
      ...["UPDATE entry SET amount = amount - 10", "COMMIT"],
    );
  return Promise.all([debitWallet(), debitInTransaction(), debitWallet(), debitWallet()]);
});

addScenario("concurrent local transactions exclude each other with row locks", async (pool) => {
  const debitWallet = () =>
    useClient(pool, async (client) => {
      await client.query("BEGIN");
      const { rows } = await client.query<{ amount: number }>(LOCK_SQL);
      await client.query("UPDATE entry SET amount = $1", [(rows[0]?.amount ?? 0) - 1]);
      await client.query("COMMIT");
    });
  await Promise.all(Array.from({ length: 8 }, debitWallet));
});

addScenario("a rollback to a savepoint keeps a concurrent write of the pool", (pool) =>
  useClient(pool, async (client) => {
    await client.query("BEGIN");
    await client.query("SAVEPOINT nested");
    const payment = insertEntry(pool, "payment");
    await insertEntry(client, "discarded");
    await client.query("ROLLBACK TO nested");
    await client.query("COMMIT");
    await payment;
  }),
);

addScenario("a local transaction that has only read neither blocks nor undoes a write", (pool) =>
  useClient(pool, async (client) => {
    await client.query("BEGIN");
    await client.query("SELECT count(*) FROM entry");
    await insertEntry(pool, "payment");
    await assert.rejects(client.query("SELECT 1 / 0"));
    await client.query("ROLLBACK");
  }),
);

addScenario(
  "a rollback after a failed commit does not drop a write",
  async (pool) => {
    await useClient(pool, async (client) => {
      await client.query("BEGIN");
      await insertEntry(pool, "payment");
      await assert.rejects(insertEntry(client, "wallet"));
      await client.query("COMMIT").catch(() => undefined);
    });
    await runStatements(pool, "BEGIN", "ROLLBACK");
  },
  ROLLED_BACK_WRITE,
);

addScenario(
  "a local transaction that has written cannot await a query of the pool",
  (pool) =>
    useClient(pool, async (client) => {
      await client.query("BEGIN");
      await insertEntry(client, "order");
      await insertEntry(pool, "audit");
      await client.query("COMMIT");
    }),
  /waited for 2000 ms/,
);

for (const seed of [1, 2, 3]) {
  addScenario(`independent clients interleave with seed ${seed}`, (pool) => {
    let state = seed;
    const chooseElement = <T>(elements: T[]): T => {
      state = (state * 48_271) % 2_147_483_647;
      return elements[state % elements.length] as T;
    };
    const programs = Array.from({ length: 30 }, (_, clientIndex) =>
      [0, 1, 2].flatMap((stepIndex) => {
        const formatInsert = (suffix: string) =>
          `INSERT INTO entry VALUES ('${clientIndex} ${stepIndex} ${suffix}')`;
        const [kept, discarded] = [formatInsert("kept"), formatInsert("discarded")];
        return chooseElement([
          [kept],
          ["SELECT 1"],
          ["BEGIN", "COMMIT"],
          ["BEGIN", "SELECT 1", "SELECT 2", chooseElement(["COMMIT", "ROLLBACK"])],
          ["BEGIN", "SELECT 1", "SELECT 1 / 0", "SELECT 2", chooseElement(["COMMIT", "ROLLBACK"])],
          ["BEGIN", "SELECT 1", LOCK_SQL, "ROLLBACK"],
          ["BEGIN", "SELECT 1", kept, "SELECT 2", "COMMIT"],
          ["BEGIN", kept, "SAVEPOINT a", discarded, OVERDRAFT_SQL, "ROLLBACK TO a", "COMMIT"],
          ["BEGIN", "SET LOCAL search_path TO tenant", kept, "COMMIT"],
        ]);
      }),
    );
    return Promise.all(programs.map((statements) => runStatements(pool, ...statements)));
  });
}

addScenario("concurrent clients keep their own session settings", (pool) =>
  Promise.all(
    ["tenant", "public"].map((schema) =>
      runStatements(pool, `SET search_path TO ${schema}`, INSERT_SQL, "RESET search_path"),
    ),
  ),
);

addScenario(
  "a COPY stream is refused",
  async (pool) => {
    await insertEntry(pool, "order");
    if (quorate.findTransaction() !== undefined) {
      await pool.query({ text: "COPY entry FROM STDIN", submit: () => undefined });
    }
  },
  /a cursor or a stream/,
);

/** Runs `work` in a local transaction of a library. A nested one becomes a savepoint. */
type RunTransaction = (work: (local: Local) => Promise<unknown>) => Promise<unknown>;
interface Local {
  insertRow(name: string): PromiseLike<unknown>;
  runNested(name: string): Promise<unknown>;
}

const LIBRARIES: Record<string, (pool: pg.Pool) => RunTransaction> = {
  Drizzle(pool) {
    const orm = drizzle(pool);
    const formatInsert = (name: string) => sql`INSERT INTO entry VALUES (${name})`;
    return (work) =>
      orm.transaction((local) =>
        work({
          insertRow: (name) => local.execute(formatInsert(name)),
          runNested: (name) => local.transaction((nested) => nested.execute(formatInsert(name))),
        }),
      );
  },
  Knex(pool) {
    const orm = knex({ client: "pg", connectionPool: pool });
    return (work) =>
      orm.transaction((local) =>
        work({
          insertRow: (name) => local("entry").insert({ name }),
          runNested: (name) => local.transaction((nested) => nested("entry").insert({ name })),
        }),
      );
  },
  Kysely(pool) {
    const orm = new Kysely<{ entry: { name: string } }>({ dialect: new PostgresDialect({ pool }) });
    return async (work) => {
      const local = await orm.startTransaction().execute();
      const insertRow = (name: string) => local.insertInto("entry").values({ name }).execute();
      async function runNested(name: string) {
        const nested = await local.savepoint("nested").execute();
        await insertRow(name).catch(async (failure: unknown) => {
          await nested.rollbackToSavepoint("nested").execute();
          throw failure;
        });
      }
      try {
        await work({ insertRow, runNested });
      } catch (failure) {
        await local.rollback().execute();
        throw failure;
      }
      await local.commit().execute();
    };
  },
};

for (const [libraryName, openLibrary] of Object.entries(LIBRARIES)) {
  const runConcurrently = (pool: pg.Pool, failsAtIndex: (index: number) => boolean) => {
    const runTransaction = openLibrary(pool);
    return Promise.all(
      Array.from({ length: 9 }, (_, index) =>
        runTransaction(async (local) => {
          await local.insertRow(`order ${index}`);
          await local.insertRow(`payment ${index}`);
          assert.equal(failsAtIndex(index), false, "declined");
        }).then(
          () => "committed",
          (failure: Error) => failure.message,
        ),
      ),
    );
  };
  addScenario(`${libraryName} commits concurrent transactions`, (pool) =>
    runConcurrently(pool, () => false),
  );
  addScenario(
    `${libraryName} rolls back concurrent transactions`,
    (pool) => runConcurrently(pool, (index) => index % 3 === 1),
    ROLLED_BACK_WRITE,
  );
  addScenario(`${libraryName} covers a failed write with a savepoint`, (pool) =>
    openLibrary(pool)(async (local) => {
      await local.insertRow("order");
      await assert.rejects(local.runNested("order"));
      await local.runNested("payment");
    }),
  );
  addScenario(
    `${libraryName} reports the error that has caused a rollback`,
    async (pool) => {
      const failure = new Error("declined");
      const result = openLibrary(pool)(async (local) => {
        await local.insertRow("order");
        throw failure;
      });
      await assert.rejects(result, failure);
    },
    ROLLED_BACK_WRITE,
  );
}

test("runLocal returns no connection to the pool with an open transaction", async () => {
  const { rows } = await observeRun("local", async (pool) => {
    await assert.rejects(pool.query("SELECT 1; BEGIN"), /open transaction/);
    await runStatements(pool, "BEGIN", INSERT_SQL);
    await pool.query("BEGIN; INSERT INTO entry VALUES ('payment'); COMMIT");
  });
  assert.deepEqual(rows, ["payment 0", ...INITIAL_ROWS]);
});

test("a branch does not continue a transaction that the pool's last borrower left open", async () => {
  const pool = new pg.Pool({ ...deployment.account, max: 1 });
  const database = quorate.wrapPool(pool);
  await runStatements(pool, "BEGIN", "INSERT INTO entry VALUES ('abandoned')");
  const runBranch = () => quorate.runTransaction(OPTIONS, () => insertEntry(database, "branch"));
  try {
    await assert.rejects(runBranch(), /open transaction/);
    await runBranch();
    assert.equal((await pool.query("SELECT FROM entry WHERE name = 'abandoned'")).rowCount, 0);
  } finally {
    await pool.end();
  }
});

test("a lock that a client still holds at the commit does not stay in the pool", async () => {
  const { failure } = await observeRun("global", async (pool) => {
    await (await pool.connect()).query("SELECT pg_advisory_lock(7)");
  });
  assert.equal(failure, undefined);
});

for (const settingSql of [
  "SET LOCAL search_path TO tenant",
  "SELECT set_config('search_path', 'tenant', true)",
  "SELECT set_config('search' || '_path', 'tenant', true)",
]) {
  test(`outside a local transaction, ${settingSql} spans the branch`, async () => {
    const actual = await observeRun("global", async (pool) => {
      await pool.query(settingSql);
      await insertEntry(pool, "first");
      await runStatements(pool, "BEGIN", "SET LOCAL search_path TO public", INSERT_SQL, "COMMIT");
      await runStatements(pool, "BEGIN", "SELECT 1", "ROLLBACK");
      await insertEntry(pool, "second");
    });
    assert.deepEqual(actual.rows, ["order 0", "tenant first", "tenant second", ...INITIAL_ROWS]);
  });
}

for (const firstSql of ["SELECT 1", "SELECT FROM entry FOR UPDATE"]) {
  addScenario(`a local setting keeps constraints deferred after ${firstSql}`, async (pool) => {
    await observer.query(
      "CREATE TABLE IF NOT EXISTS line (id int PRIMARY KEY, parent_id int REFERENCES line DEFERRABLE); TRUNCATE line",
    );
    await pool.query("INSERT INTO payment VALUES (1)");
    await runStatements(
      pool,
      "BEGIN",
      firstSql,
      "SET CONSTRAINTS ALL DEFERRED",
      "SET LOCAL shop.author = 'a'",
      "INSERT INTO line VALUES (1, 2)",
      "INSERT INTO line VALUES (2, NULL)",
      "COMMIT",
    );
  });
}

for (const command of ["COMMIT", "ROLLBACK"]) {
  addScenario(`a release can precede the result of ${command}`, async (pool) => {
    const client = await pool.connect();
    await client.query("BEGIN");
    await (command === "COMMIT" ? insertEntry(client, "first") : client.query("SELECT 1"));
    const result = client.query(command);
    client.release();
    return (await result).command;
  });
}

/** Marks the point at which another session commits a debit of the wallet. */
const CONCURRENT_DEBIT = "concurrent debit";
const QUERY_SQL = "SELECT amount FROM entry WHERE name = $1";
const REPLACE_SQL = "UPDATE entry SET amount = 5 WHERE name = $1";
const OWN_DEBIT_SQL = "UPDATE entry SET amount = amount - 1 WHERE name = $1";
const UPSERT_ACTION = "DO UPDATE SET amount = excluded.amount";

async function runBesideDebit(pool: pg.Pool, statements: string[]): Promise<void> {
  await useClient(pool, async (client) => {
    for (const text of statements) {
      await (text === CONCURRENT_DEBIT
        ? observer.query("UPDATE entry SET amount = amount - 1 WHERE name = 'wallet'")
        : client.query(text, text.includes("$1") ? ["wallet"] : []));
    }
  });
}

for (const [query = "", ...writes] of [
  [QUERY_SQL, REPLACE_SQL],
  [QUERY_SQL, INSERT_SQL, "BEGIN", REPLACE_SQL],
  [`${QUERY_SQL} FOR KEY SHARE`, REPLACE_SQL],
  [`${QUERY_SQL}::text`, REPLACE_SQL],
  [QUERY_SQL, "UPDATE entry SET amount = CAST(5 AS numeric(9, 0)) WHERE name = $1"],
  [QUERY_SQL, "UPDATE entry SET amount = 5::numeric(9, 0) WHERE name = $1"],
  [QUERY_SQL, INSERT_SQL, "SELECT amount FROM entry WHERE name <> $1 FOR UPDATE", REPLACE_SQL],
  [
    QUERY_SQL,
    INSERT_SQL,
    "UPDATE entry SET amount = 99 WHERE name <> $1",
    "SELECT * FROM entry WHERE name <> $1 FOR UPDATE",
    REPLACE_SQL,
  ],
  ["SELECT public.entry.amount FROM public.entry WHERE public.entry.name = $1", REPLACE_SQL],
  ["SELECT * FROM entry", "UPDATE entry SET amount = 5"],
  ["SELECT e.name AS a, e.amount AS b FROM entry e LEFT JOIN payment ON true", REPLACE_SQL],
  [QUERY_SQL, "UPDATE public.entry AS e SET amount = '5'::int WHERE e.name IN ($1, 'x') -- text"],
  [
    'select "amount" from "entry" where ("entry"."name" = $1 and "amount" >= 0) limit 1',
    'update "entry" set "amount" = 5 where "entry"."name" = $1 returning "amount";',
  ],
  [
    QUERY_SQL,
    "INSERT INTO entry (name, amount) VALUES ($1, 5) ON CONFLICT (name) DO UPDATE SET amount = excluded.amount",
  ],
  [QUERY_SQL, `INSERT INTO entry VALUES ($1, 5) ON CONFLICT (name) ${UPSERT_ACTION}`],
  [
    QUERY_SQL,
    `INSERT INTO entry AS e (amount, name) VALUES (DEFAULT, 'it''s'), (5, $1::text) ON CONFLICT ON CONSTRAINT entry_pkey ${UPSERT_ACTION}`,
  ],
  [QUERY_SQL, "BEGIN", "SAVEPOINT a", OWN_DEBIT_SQL, "ROLLBACK TO a", REPLACE_SQL],
]) {
  test(`a stale value is not replaced: ${query} | ${writes.join(" | ")}`, async () => {
    const { failure, rows } = await observeRun("global", (pool) =>
      runBesideDebit(pool, [query, CONCURRENT_DEBIT, ...writes]),
    );
    assert.match(failure ?? "a commit", /another transaction has changed/);
    assert.deepEqual(rows, ["wallet 99"]);
  });
}

test("Drizzle does not replace a stale value", async () => {
  const entry = pgTable("entry", { name: text().primaryKey(), amount: integer() });
  const { rows } = await observeRun("global", async (pool) => {
    const orm = drizzle(pool);
    await orm.select().from(entry).where(eq(entry.name, "wallet"));
    await runBesideDebit(pool, [CONCURRENT_DEBIT]);
    await orm.update(entry).set({ amount: 5 }).where(eq(entry.name, "wallet"));
  });
  assert.deepEqual(rows, ["wallet 99"]);
});

test("a column with the name of its table is checked", async () => {
  await observer.query(
    "CREATE TABLE stock (id text PRIMARY KEY, stock int); INSERT INTO stock VALUES ('1', 9)",
  );
  const { failure } = await observeRun("global", async (pool) => {
    await pool.query("SELECT id, stock FROM stock ORDER BY id, stock");
    await observer.query("UPDATE stock SET stock = 8");
    await pool.query("UPDATE stock SET stock = 5 WHERE stock.id = '1'");
  });
  assert.match(failure ?? "a commit", /another transaction has changed/);
});

test("a UUID in upper case is checked", async () => {
  const id = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11";
  await observer.query(
    `CREATE TABLE card (id uuid PRIMARY KEY, amount int); INSERT INTO card VALUES ('${id}', 9)`,
  );
  const { failure } = await observeRun("global", async (pool) => {
    await pool.query("SELECT amount FROM card WHERE id = $1", [id]);
    await observer.query("UPDATE card SET amount = 8");
    await pool.query("UPDATE card SET amount = 5 WHERE id = $1", [id]);
  });
  assert.match(failure ?? "a commit", /another transaction has changed/);
});

for (const isStale of [false, true]) {
  test(`a query's own parser does not change the check, with isStale ${String(isStale)}`, async () => {
    const types = {
      getTypeParser: () => (value: string) => `parsed ${value}`,
    } as pg.CustomTypesConfig;
    const { rows } = await observeRun("global", async (pool) => {
      await pool.query({ text: "SELECT * FROM entry", types });
      await runBesideDebit(pool, [...(isStale ? [CONCURRENT_DEBIT] : []), REPLACE_SQL]);
    });
    assert.deepEqual(rows, [isStale ? "wallet 99" : "wallet 5"]);
  });
}

const CONFLICT_MESSAGE = /another transaction has changed/;

/** Creates the table `item` with one row. `typeSql` is the type of its `id`, and `valueSql` the value. */
async function createItem(typeSql: string, valueSql: string): Promise<void> {
  await observer.query(`
    DROP TABLE IF EXISTS item;
    CREATE TABLE item (id ${typeSql} PRIMARY KEY, amount int, note text, due_at timestamptz);
    INSERT INTO item VALUES (${valueSql}, 9, '', '2020-01-02 03:04:05.678901+00')`);
}

/** Runs `statements` in a global transaction, and `concurrentSql` in another session after the first. */
async function findFailure(statements: string[], concurrentSql = ""): Promise<string> {
  const { failure } = await observeRun("global", async (pool) => {
    await runBesideDebit(pool, statements.slice(0, 1));
    await observer.query(concurrentSql);
    await runBesideDebit(pool, statements.slice(1));
  });
  return failure ?? "a commit";
}

test("a lock of another table does not disable the check", async () => {
  await createItem("int", "1");
  const joinSql = "SELECT i.id, i.amount FROM item AS i JOIN entry e ON true FOR UPDATE OF";
  const updateSql = "UPDATE item SET amount = 5";
  const debitSql = "UPDATE item SET amount = amount - 1";
  assert.match(await findFailure([`${joinSql} e`, updateSql], debitSql), CONFLICT_MESSAGE);
  assert.equal(await findFailure([`${joinSql} e`, debitSql, updateSql]), "a commit");
  for (const names of ["i", "e, i"]) {
    const statements = ["SELECT * FROM item", `${joinSql} ${names}`, updateSql];
    assert.equal(await findFailure(statements, debitSql), "a commit");
  }
});

const ABSENT_ITEM_SQL = "SELECT amount FROM item WHERE id = 2";
const INSERT_ITEM_SQL = "INSERT INTO item (id, amount) VALUES (2, 5)";
const UPSERT_ITEM_SQL = `${INSERT_ITEM_SQL} ON CONFLICT (id) ${UPSERT_ACTION}`;

test("an upsert after an empty result does not replace another transaction's row", async () => {
  for (const querySql of [
    ABSENT_ITEM_SQL,
    'select "id", "amount" from "item" where "item"."id" = 2 limit 1',
    `${ABSENT_ITEM_SQL} FOR UPDATE`,
  ]) {
    const statements = [querySql, OWN_DEBIT_SQL, UPSERT_ITEM_SQL];
    await createItem("int", "1");
    assert.equal(await findFailure([...statements, UPSERT_ITEM_SQL]), "a commit");
    await createItem("int", "1");
    assert.match(await findFailure(statements, INSERT_ITEM_SQL), /transaction has inserted/);
    assert.equal(await findFailure(statements), "a commit");
  }
});

test("an upsert after an empty result commits if it loses nothing", async () => {
  for (const statements of [
    [`${ABSENT_ITEM_SQL} AND amount > 99`, UPSERT_ITEM_SQL],
    [`${ABSENT_ITEM_SQL} AND amount = 99`, UPSERT_ITEM_SQL],
    [`${ABSENT_ITEM_SQL} OFFSET 1`, UPSERT_ITEM_SQL],
    ["SELECT id FROM item WHERE id = 2", UPSERT_ITEM_SQL],
    [ABSENT_ITEM_SQL, ABSENT_ITEM_SQL, UPSERT_ITEM_SQL],
    [ABSENT_ITEM_SQL, `${UPSERT_ITEM_SQL} + item.amount`],
  ]) {
    await createItem("int", "1");
    assert.equal(await findFailure(statements, INSERT_ITEM_SQL), "a commit", statements.join());
  }
  const deleteSql = "DELETE FROM item WHERE id = 2";
  const rollbackSql = "ROLLBACK TO a";
  for (const statements of [
    [deleteSql, ABSENT_ITEM_SQL, UPSERT_ITEM_SQL],
    [deleteSql, ABSENT_ITEM_SQL, INSERT_ITEM_SQL, UPSERT_ITEM_SQL],
    [
      "SELECT 1",
      "BEGIN",
      "SAVEPOINT a",
      deleteSql,
      ABSENT_ITEM_SQL,
      rollbackSql,
      UPSERT_ITEM_SQL,
      "COMMIT",
    ],
  ]) {
    await createItem("int", "2");
    assert.equal(await findFailure(statements), "a commit", statements.join());
  }
  await createItem("numeric(9, 0)", "2");
  const fractionStatements = [ABSENT_ITEM_SQL, UPSERT_ITEM_SQL].map((text) =>
    text.replace("2", "'2.1'"),
  );
  assert.equal(await findFailure(fractionStatements), "a commit");
});

test("an empty result is recorded only if its bound limit is positive", async () => {
  for (const limit of [0, 1]) {
    await createItem("int", "1");
    const { failure } = await observeRun("global", async (pool) => {
      await pool.query(`${ABSENT_ITEM_SQL} LIMIT $1`, [limit]);
      await observer.query(INSERT_ITEM_SQL);
      await pool.query(UPSERT_ITEM_SQL);
    });
    assert.match(failure ?? "a commit", limit === 0 ? /^a commit$/ : /transaction has inserted/);
  }
});

test("an upsert of a partition commits after an own insert through its parent", async () => {
  await createItem("int", "1");
  await observer.query(`
    CREATE TABLE item_parent (LIKE item) PARTITION BY RANGE (id);
    ALTER TABLE item_parent ATTACH PARTITION item DEFAULT`);
  const insertSql = INSERT_ITEM_SQL.replace("item", "item_parent");
  const failure = await findFailure([ABSENT_ITEM_SQL, insertSql, UPSERT_ITEM_SQL]);
  await observer.query("DROP TABLE item_parent");
  assert.equal(failure, "a commit");
});

const KNOWN_ISSUE = { todo: "expected to fail; see docs/reference/known-issues.md" };

for (const writeSql of [
  "CALL set_item()",
  "MERGE INTO item USING (VALUES (1)) AS s (id) ON item.id = s.id WHEN MATCHED THEN UPDATE SET amount = 5",
]) {
  test(`a stale value is not replaced: ${writeSql}`, KNOWN_ISSUE, async () => {
    await createItem("int", "1");
    await observer.query(
      "CREATE OR REPLACE PROCEDURE set_item() LANGUAGE sql AS 'UPDATE item SET amount = 5'",
    );
    const failure = await findFailure(
      ["SELECT * FROM item", writeSql],
      "UPDATE item SET amount = 8",
    );
    assert.match(failure, CONFLICT_MESSAGE);
  });
}

test("connect with a callback throws", async () => {
  const { failure } = await observeRun("global", async (pool) => {
    pool.connect(() => undefined);
    await pool.query("SELECT 1");
  });
  assert.match(failure ?? "a commit", /takes no callback/);
});

test("keys of type date and enum are checked, and a modification time is not", async () => {
  await observer.query("CREATE TYPE currency AS ENUM ('EUR')");
  for (const [typeSql, valueSql] of [
    ["date", "'2020-01-02'"],
    ["currency", "'EUR'"],
  ] as const) {
    await createItem(typeSql, valueSql);
    const statements = ["SELECT * FROM item", "UPDATE item SET amount = 5, due_at = '2021-01-01'"];
    assert.equal(await findFailure(statements), "a commit");
    assert.match(await findFailure(statements, "UPDATE item SET amount = 8"), CONFLICT_MESSAGE);
    assert.equal(await findFailure(statements, "UPDATE item SET due_at = now()"), "a commit");
  }
});

test("timestamp keys within one millisecond, or another time zone, cause no conflict", async () => {
  await createItem("timestamp", "'2020-01-02 00:00:00.000001'");
  await observer.query("INSERT INTO item VALUES ('2020-01-02 00:00:00.000002', 7)");
  assert.equal(await findFailure(["SELECT * FROM item", "UPDATE item SET amount = 5"]), "a commit");
  await createItem("int", "1");
  const { failure } = await observeRun("global", async (pool) => {
    const types = { getTypeParser: () => String } as pg.CustomTypesConfig;
    await pool.query({ text: "SELECT * FROM item", types });
    await runBesideDebit(pool, [
      "BEGIN",
      "SET LOCAL TIME ZONE 'Asia/Tokyo'",
      "UPDATE item SET due_at = '2021-01-01'",
      "COMMIT",
    ]);
  });
  assert.equal(failure, undefined);
});

test("an update is checked after an own write of another column, or with a subquery or a function", async () => {
  await createItem("int", "1");
  for (const writes of [
    ["UPDATE item SET note = 'a'", "UPDATE item SET amount = 5"],
    ["UPDATE item SET amount = 5, note = (SELECT name FROM entry) WHERE id = 1"],
    ["UPDATE item SET amount = 5, note = initcap('a') WHERE id = 1"],
  ]) {
    const statements = ["SELECT * FROM item", ...writes];
    assert.equal(await findFailure(statements), "a commit");
    assert.match(await findFailure(statements, "UPDATE item SET amount = 8"), CONFLICT_MESSAGE);
  }
});

test("a change by the branch's own trigger, view, routine or cascade is no conflict", async () => {
  await createItem("int", "1");
  await observer.query(`
    CREATE TABLE quota (size int PRIMARY KEY);
    INSERT INTO quota SELECT generate_series(5, 9);
    ALTER TABLE item ADD FOREIGN KEY (amount) REFERENCES quota ON UPDATE CASCADE;
    CREATE TABLE sale (id int);
    CREATE FUNCTION debit_item() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN UPDATE item SET amount = 6; RETURN NULL; END';
    CREATE TRIGGER debit AFTER INSERT ON sale FOR EACH ROW EXECUTE FUNCTION debit_item();
    CREATE FUNCTION reset_item() RETURNS void LANGUAGE sql AS 'UPDATE item SET amount = 7';
    CREATE VIEW item_total AS SELECT amount AS total FROM item`);
  const runAfterWrite = (write: string) =>
    findFailure(["SELECT * FROM item", write, "UPDATE item SET amount = 5"]);
  assert.equal(await runAfterWrite("UPDATE quota SET size = 10 WHERE size = 9"), "a commit");
  await observer.query("DROP TABLE quota CASCADE");
  for (const write of [
    "INSERT INTO sale VALUES (1)",
    "SELECT reset_item()",
    "UPDATE item_total SET total = 8",
  ]) {
    assert.equal(await runAfterWrite(write), "a commit", write);
  }
  await observer.query("DROP VIEW item_total");
});

test("the check's queries and parser calls do not grow with the product of reads and rows", async (context) => {
  const rowCount = 100;
  await createItem("int", "0");
  await observer.query(`INSERT INTO item SELECT generate_series(1, ${rowCount - 1}), 9`);
  const parseText = context.mock.fn(String);
  const types = { getTypeParser: () => parseText } as pg.CustomTypesConfig;
  const { failure } = await observeRun("global", async (pool) => {
    for (let id = 0; id < rowCount; id++) {
      await pool.query({ text: "SELECT id, amount FROM item WHERE id = $1", values: [id], types });
    }
    await pool.query("UPDATE item SET amount = amount - 1");
    parseText.mock.resetCalls();
    const { mock } = context.mock.method(pg.Client.prototype, "query");
    await pool.query("UPDATE item SET amount = 5");
    assert.ok(mock.callCount() <= 4, `${mock.callCount()} queries`);
    assert.ok(parseText.mock.callCount() <= 2 * rowCount, `${parseText.mock.callCount()} calls`);
  });
  assert.equal(failure, undefined);
});

test("the check locks the rows of an upsert in their order", async () => {
  await createItem("int", "2");
  await observer.query("INSERT INTO item VALUES (1, 9)");
  await useClient(observer, async (holder) => {
    await holder.query("BEGIN; SELECT FROM item WHERE id = 1 FOR UPDATE");
    const failure = findFailure([
      "SELECT * FROM item",
      `INSERT INTO item VALUES (1, 5), (2, 5) ON CONFLICT (id) ${UPSERT_ACTION}`,
    ]);
    try {
      await waitUntil(
        async () => (await observer.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount !== 0,
      );
      await holder.query("SELECT FROM item WHERE id = 2 FOR UPDATE NOWAIT");
    } finally {
      await holder.query("ROLLBACK");
      await failure;
    }
  });
});

test("a lazy query runs in the scope of the function that returns it", async () => {
  const entry = pgTable("entry", { name: text() });
  const { rows } = await observeRun("local", async (pool) => {
    const database = pool as unknown as Database<pg.Pool>;
    const insertLazily = (name: string) => drizzle(pool).insert(entry).values({ name });
    await assert.rejects(
      quorate.runTransaction(OPTIONS, async (transaction) => {
        await quorate.runOutsideTransaction(() => database.runLocal(() => insertLazily("audit")));
        transaction.markRollbackOnly("a test");
      }),
      RolledBackError,
    );
    await assert.rejects(
      quorate.runTransaction(OPTIONS, (transaction) => {
        transaction.markRollbackOnly("a test");
        return insertLazily("discarded");
      }),
    );
  });
  assert.deepEqual(rows, ["audit 0", ...INITIAL_ROWS]);
});

for (const statements of [
  [QUERY_SQL, REPLACE_SQL, QUERY_SQL, REPLACE_SQL],
  [QUERY_SQL, CONCURRENT_DEBIT, OWN_DEBIT_SQL],
  [QUERY_SQL, CONCURRENT_DEBIT, QUERY_SQL, REPLACE_SQL],
  [QUERY_SQL, CONCURRENT_DEBIT, "SELECT amount FROM entry FOR UPDATE", REPLACE_SQL],
  [QUERY_SQL, CONCURRENT_DEBIT, `${REPLACE_SQL} AND amount = 99`],
  [QUERY_SQL, CONCURRENT_DEBIT, INSERT_SQL, "UPDATE entry SET amount = 5 WHERE name <> $1"],
  [QUERY_SQL, CONCURRENT_DEBIT, "UPDATE tenant.entry SET amount = 5 WHERE name = $1"],
  ["SELECT name, amount + 1 AS amount FROM entry", CONCURRENT_DEBIT, REPLACE_SQL],
  [QUERY_SQL, OWN_DEBIT_SQL, REPLACE_SQL],
  [QUERY_SQL, "DELETE FROM entry", "INSERT INTO entry VALUES ($1, 1)", REPLACE_SQL],
  [QUERY_SQL, "UPDATE entry SET name = 'a'", "INSERT INTO entry VALUES ($1, 1)", REPLACE_SQL],
  [
    QUERY_SQL,
    CONCURRENT_DEBIT,
    `INSERT INTO entry VALUES (7, 1), (1.5, 2), (lower('A'), 3), ('b'::varchar, 4) ON CONFLICT (name) ${UPSERT_ACTION}`,
  ],
  [
    QUERY_SQL,
    "INSERT INTO entry (name, amount) VALUES (42, 5) ON CONFLICT (name) DO UPDATE SET amount = 5",
  ],
  [
    QUERY_SQL,
    CONCURRENT_DEBIT,
    INSERT_SQL,
    "SELECT a.amount, b.* FROM entry a, entry b WHERE a.name = $1 AND b.name <> $1 FOR UPDATE",
    REPLACE_SQL,
  ],
  [QUERY_SQL, "BEGIN", OWN_DEBIT_SQL, "COMMIT", "BEGIN", REPLACE_SQL, "COMMIT"],
  ["BEGIN", "SAVEPOINT a", OWN_DEBIT_SQL, QUERY_SQL, "ROLLBACK TO a", REPLACE_SQL, "COMMIT"],
  [INSERT_SQL, "SELECT a.name, b.amount FROM entry a, entry b WHERE a.name <> b.name", REPLACE_SQL],
  [INSERT_SQL, "SELECT amount FROM entry WHERE name = $1 OR true ORDER BY 1 LIMIT 1", REPLACE_SQL],
  ["SELECT name, amount FROM entry GROUP BY name, ROLLUP (amount) ORDER BY 2 DESC", REPLACE_SQL],
]) {
  addScenario(`an update loses nothing: ${statements.join(" | ")}`, (pool) =>
    runBesideDebit(pool, statements),
  );
}
