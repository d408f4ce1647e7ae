// Two job queues, with their default options, against the server that libpq's environment variables name.
import assert from "node:assert/strict";
import test from "node:test";
import { Logger, makeWorkerUtils, run } from "graphile-worker";
import pg from "pg";
import PgBoss from "pg-boss";

const JOB_COUNT = 200;
const INSTANCE_COUNT = 2;
const WORKER_COUNT = 4;
const JOB_NUMBERS = Array.from({ length: JOB_COUNT }, (_, number) => number);

/** On any server, graphile-worker detects a missing schema by the first, and pg-boss a concurrent installation by the second. */
const EXPECTED_ERRORS = ['42P01 relation "graphile_worker.migrations" does not exist', '42710 type "job_state" already exists'];

/** The other errors of all queries, including those that a library retries or ignores. */
const queryErrors = [];
const handleErrorMessage = pg.Client.prototype._handleErrorMessage;
pg.Client.prototype._handleErrorMessage = function (error) {
  const description = `${error.code} ${error.message}`;
  if (!EXPECTED_ERRORS.includes(description)) {
    queryErrors.push(description);
  }
  return handleErrorMessage.call(this, error);
};

/** Defines a test whose body calls `recordJob` for each execution, and awaits `allJobs` before it stops its workers. */
function defineTest(name, schema, body) {
  test(name, async () => {
    const pool = new pg.Pool({ max: 1 });
    const executedNumbers = [];
    let recordJob;
    const allJobs = new Promise((resolve) => {
      recordJob = (number) => executedNumbers.push(number) === JOB_COUNT && resolve();
    });
    queryErrors.length = 0;
    try {
      assert.equal((await pool.query("SHOW transaction_isolation")).rows[0].transaction_isolation, "read committed");
      await body(pool, recordJob, allJobs);
      assert.deepEqual(executedNumbers.sort((left, right) => left - right), JOB_NUMBERS);
      assert.deepEqual(queryErrors, []);
      await pool.query(`DROP SCHEMA ${schema} CASCADE`);
    } finally {
      await pool.end();
    }
  });
}

defineTest("graphile-worker", "graphile_worker", async (pool, recordJob, allJobs) => {
  const options = { logger: new Logger(() => () => {}), noHandleSignals: true };
  const producer = await makeWorkerUtils(options);
  await producer.migrate();
  const runners = [];
  while (runners.length < INSTANCE_COUNT) {
    const taskList = { record: ({ number }) => void recordJob(number) };
    runners.push(await run({ ...options, concurrency: WORKER_COUNT, taskList }));
  }
  // The jobs of a named queue also lock its row.
  const createSpec = (number) => (number % 4 === 0 ? { queueName: `queue-${number % 8}` } : { jobKey: `job-${number}` });
  await Promise.all(JOB_NUMBERS.map((number) => producer.addJob("record", { number }, createSpec(number))));
  await allJobs;
  await Promise.all(runners.map((runner) => runner.stop()));
  await producer.release();
  assert.deepEqual((await pool.query("SELECT id FROM graphile_worker.jobs")).rows, []);
});

defineTest("pg-boss", "pgboss", async (pool, recordJob, allJobs) => {
  const instances = Array.from({ length: INSTANCE_COUNT }, () => new PgBoss({}));
  await Promise.all(instances.map((boss) => boss.start()));
  await instances[0].createQueue("record");
  for (const boss of instances) {
    for (let count = 0; count < WORKER_COUNT; count++) {
      await boss.work("record", { batchSize: 5, pollingIntervalSeconds: 0.5 }, async (jobs) =>
        jobs.forEach((job) => recordJob(job.data.number)));
    }
  }
  // Each queue is a partition, which is attached beside the jobs of the others.
  await Promise.all([
    instances[1].createQueue("unused"),
    ...JOB_NUMBERS.map((number) => instances[number % INSTANCE_COUNT].send("record", { number })),
  ]);
  await allJobs;
  await instances[0].deleteQueue("unused");
  const query = "SELECT count(*)::int FROM pgboss.job WHERE name = 'record' AND state = 'completed'";
  while ((await pool.query(query)).rows[0].count < JOB_COUNT) {
    assert.deepEqual(queryErrors, []);
  }
  await instances[0].maintain();
  await Promise.all(instances.map((boss) => boss.stop()));
});
