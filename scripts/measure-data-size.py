#!/usr/bin/env python3
"""Times the operations whose duration depends on the data's size, and PostgreSQL's own tools on the same data.

    scripts/measure-data-size.py 5 --directory /var/tmp/size --rate 1000

The data is that of `bench on-sale`. It needs 7 times SIZE_GB of space, and the ports PORT to PORT + 400. Each step
prints its seconds, the largest resident JVM, and with --rate the latencies of a load on the first half of the events.
"""

import argparse
import contextlib
import glob
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LAUNCHER = os.environ.get("LAZYREP_LAUNCHER") or Path(__file__).resolve().parents[1] / "bin/lazyrep"
POSTGRES_BIN = Path(os.environ.get("LAZYREP_POSTGRES_BIN") or max(glob.glob("/usr/lib/postgresql/*/bin")))
AS_POSTGRES = ["runuser", "-u", "postgres", "--"] if os.getuid() == 0 else []
JOB_COUNT = len(os.sched_getaffinity(0))
EVENTS_PER_GB = 1050
LOAD_SCRIPT = r"""\set event random_zipfian(1, :event_count / 2, 1.001)
\set section random(1, 50)
\set seat random(1, 100)
UPDATE seats SET price_cents = price_cents + 1 WHERE event_id = :event AND section_id = :section AND seat_no = :seat;
"""


def run_command(*arguments):
    result = subprocess.run(list(map(str, arguments)), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout[-2000:]}")
    return result.stdout.strip()


def run_with_phases(*arguments):
    """Prints each line of the command that starts a phase, with the elapsed seconds."""
    start_time = time.monotonic()
    with subprocess.Popen(list(map(str, arguments)), text=True, stdout=subprocess.PIPE) as process:
        for line in process.stdout:
            if not line.startswith(" "):
                print(f"    {time.monotonic() - start_time:6.1f} s  {line.strip()[:100]}", flush=True)
    if process.returncode:
        raise RuntimeError(f"{arguments} exited with {process.returncode}")


def execute_sql(url, sql):
    return run_command(POSTGRES_BIN / "psql", "-XAt", url, "-c", sql)


def wait_until(condition):
    while not condition():
        time.sleep(0.05)


def read_text(path):
    with contextlib.suppress(OSError):
        return Path(path).read_text(errors="replace")
    return ""


class Cluster:
    def __init__(self, directory, port):
        self.directory, self.port = directory, port

    def run(self, *arguments):
        return run_command(LAUNCHER, *arguments, "--dir", self.directory)

    def start(self):
        self.run("cluster", "up", "--port", self.port, "--certifiers=1", "--dispatchers=1", "--replicas=2")

    def stop(self):
        if self.directory.exists():
            self.run("cluster", "down")

    def destroy(self):
        self.stop()
        for cluster_id in re.findall(r'^id = "(\w+)"', read_text(self.directory / "lazyrep.toml"), re.M):
            for path in glob.glob(f"/dev/shm/lazyrep-{cluster_id}-*"):
                os.remove(path)
        shutil.rmtree(self.directory, ignore_errors=True)

    def is_node_up(self, node_id):
        port = re.search(rf"\[nodes\.{node_id}\][^\[]*?^http_port = (\d+)", read_text(self.directory / "lazyrep.toml"), re.M)[1]
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=2):
            return True
        return False

    def count_log_lines(self, node_id, text):
        return read_text(self.directory / f"logs/{node_id}.log").count(text)

    def set_backup_interval(self, interval_kb, percent):
        self.run("cluster", "up", f"--set=backup.interval_kb={interval_kb}", f"--set=backup.interval_percent={percent}")
        self.run("cluster", "stop-node", "certifier-1")
        self.run("cluster", "start-node", "certifier-1")

    def get_url(self):
        return f"postgresql://lazyrep:{read_text(self.directory / 'password').strip()}@127.0.0.1:{self.port}/lazyrep"


class MemorySampler(threading.Thread):
    """Records the largest resident size of a JVM whose command line names `directory`."""

    def __init__(self, directory):
        super().__init__(daemon=True)
        self.directory, self.peak_mb, self.stop_event = str(directory), 0, threading.Event()
        self.start()

    def run(self):
        while not self.stop_event.wait(1):
            for process in glob.glob("/proc/[0-9]*"):
                if read_text(f"{process}/comm") == "java\n" and self.directory in read_text(f"{process}/cmdline"):
                    for size_kb in re.findall(r"VmRSS:\s+(\d+)", read_text(f"{process}/status")):
                        self.peak_mb = max(self.peak_mb, int(size_kb) >> 10)


class UpdateLoad:
    """Updates single seats at a fixed rate. A latency includes the time by which its start was late."""

    def __init__(self, url, directory, event_count, rate):
        self.directory = directory
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        (directory / "update.sql").write_text(LOAD_SCRIPT)
        self.process = subprocess.Popen(
            [POSTGRES_BIN / "pgbench", "-n", "-Mprepared", "-c32", f"-R{rate}", "-T86400", "-l", "--max-tries=2",
             f"-Devent_count={event_count}", "-fupdate.sql", url], cwd=directory, stdout=subprocess.DEVNULL)
        time.sleep(2)

    def finish(self):
        time.sleep(1)
        self.process.send_signal(signal.SIGALRM)  # pgbench takes it for the end of its duration.
        self.process.wait()
        values = [line.split()[2] for path in self.directory.glob("pgbench_log*") for line in path.read_text().splitlines()]
        latencies = sorted(int(value) / 1000 for value in values if value.isdigit())
        return (f"; {len(latencies)} updates, {len(values) - len(latencies)} failed, "
                f"p99 {latencies[len(latencies) * 99 // 100]:.0f} ms, maximum {latencies[-1]:.0f} ms")


class Experiment:
    """Each method measure_NAME is a step, and needs the files of the earlier ones."""

    def __init__(self, size_gb, directory, port, rate):
        self.directory, self.rate, self.event_count = directory, rate, int(size_gb * EVENTS_PER_GB)
        self.cluster = Cluster(directory / "cluster", port)
        self.restored_cluster = Cluster(directory / "restored", port + 200)
        self.source_directory, self.source_port = directory / "source", port + 400
        self.source_url = f"postgresql://postgres@127.0.0.1:{self.source_port}/"

    @contextlib.contextmanager
    def time_step(self, name, has_load=False):
        load = has_load and self.rate and UpdateLoad(self.cluster.get_url(), self.directory / "load", self.event_count, self.rate)
        memory, start_time = MemorySampler(self.directory), time.monotonic()
        try:
            yield
        finally:
            seconds = time.monotonic() - start_time
            memory.stop_event.set()
            latencies = load.finish() if load else ""
        print(f"{name}: {seconds:.1f} s, largest JVM {memory.peak_mb} MB{latencies}", flush=True)

    @contextlib.contextmanager
    def run_source(self):
        pg_ctl = [*AS_POSTGRES, POSTGRES_BIN / "pg_ctl", "-D", self.source_directory]
        run_command(*pg_ctl, "-l", self.source_directory / "log", "start", "-o", f"-p {self.source_port} -h 127.0.0.1 -k ''"
                    " -c shared_buffers=512MB -c maintenance_work_mem=256MB -c max_wal_size=2GB")
        try:
            yield
        finally:
            run_command(*pg_ctl, "stop")

    def list_bulk_statements(self):
        first, middle = self.event_count * 90 // 100, self.event_count * 95 // 100
        return {"update 5%": f"UPDATE seats SET price_cents = price_cents + 1 WHERE event_id > {first} AND event_id <= {middle}",
                "delete 5%": f"DELETE FROM seats WHERE event_id > {middle}"}

    def measure_source(self):
        self.source_directory.mkdir()
        if AS_POSTGRES:
            shutil.chown(self.source_directory, "postgres")
        run_command(*AS_POSTGRES, POSTGRES_BIN / "initdb", "-k", "-Upostgres", "-Atrust", "--locale=C", "-EUTF8",
                    self.source_directory)
        url, count = self.source_url + "tickets", self.event_count
        with self.run_source(), ThreadPoolExecutor(JOB_COUNT) as pool:
            execute_sql(self.source_url + "postgres", "CREATE DATABASE tickets")
            run_command(LAUNCHER, "bench", "on-sale", "--hosts", f"127.0.0.1:{self.source_port}", "--user=postgres",
                        "--database=tickets", "--scale=1", "--load-only")
            execute_sql(url, f"""UPDATE bench_load SET event_count = {count}; ALTER TABLE seats DROP CONSTRAINT seats_pkey;
                CREATE TABLE first_seats AS SELECT * FROM seats ORDER BY 1, 2, 3;
                INSERT INTO events
                SELECT i, 1, 'Concert ' || i, starts_at, description FROM events, generate_series(2, {count}) i""")
            statements = [f"""INSERT INTO fans
                SELECT i, 'fan' || i || '@example.com', 'Fan ' || i FROM generate_series(1001, {count * 1000}) i"""]
            # One session keeps the rows in key order, as the benchmark's loader does.
            statements += [f"""DO $$BEGIN FOR i IN 2..{count} LOOP
                INSERT INTO seats SELECT i, section_id, seat_no, price_cents, status FROM first_seats; END LOOP; END$$"""]
            list(pool.map(lambda sql: execute_sql(url, sql), statements))
            execute_sql(url, "DROP TABLE first_seats; ALTER TABLE seats ADD PRIMARY KEY (event_id, section_id, seat_no)")
            execute_sql(url, "VACUUM ANALYZE")
            print("source:", execute_sql(url, "SELECT pg_size_pretty(pg_database_size('tickets'))"), flush=True)

    def measure_native(self):
        target, url = self.directory / "native", self.source_url + "restored"
        with self.run_source():
            with self.time_step("native pg_basebackup"):
                run_command(POSTGRES_BIN / "pg_basebackup", "-d", self.source_url, "-cfast", "-D", target)
            shutil.rmtree(target)
            with self.time_step("native pg_amcheck"):
                run_command(POSTGRES_BIN / "pg_amcheck", "--install-missing", "--heapallindexed", f"-j{JOB_COUNT}",
                            self.source_url + "tickets")
            execute_sql(self.source_url + "tickets", "DROP EXTENSION amcheck")
            with self.time_step("native pg_dump"):
                run_command(POSTGRES_BIN / "pg_dump", "-Fd", "-Z1", f"-j{JOB_COUNT}", "-f", target, self.source_url + "tickets")
            execute_sql(self.source_url + "postgres", "CREATE DATABASE restored")
            with self.time_step("native pg_restore"):
                run_command(POSTGRES_BIN / "pg_restore", f"-j{JOB_COUNT}", "-d", url, target)
            shutil.rmtree(target)
            for name, sql in self.list_bulk_statements().items():
                with self.time_step(f"native {name}"):
                    execute_sql(url, sql)
            execute_sql(self.source_url + "postgres", "DROP DATABASE restored")

    def measure_import(self):
        self.cluster.destroy()
        self.cluster.start()
        with self.run_source(), self.time_step("import"):
            run_with_phases(LAUNCHER, "import", "--dir", self.cluster.directory, "--from", self.source_url + "tickets",
                            "--work-directory", self.directory, "--jobs", JOB_COUNT)

    def measure_baseline(self):
        self.cluster.start()
        for name in ("warm-up", "no operation") if self.rate else ():
            with self.time_step(name, has_load=True):
                time.sleep(8)

    def measure_verify(self):
        self.cluster.start()
        with self.time_step("verify", has_load=True):
            self.cluster.run("verify")

    def measure_base_backup(self):
        """The time starts with the certifier's first line about the backup."""
        self.cluster.start()
        execute_sql(self.cluster.get_url(), "UPDATE seats SET price_cents = price_cents + 1 WHERE event_id <= 10")
        started_count = self.cluster.count_log_lines("certifier-1", "taking backup")
        stored_count = self.cluster.count_log_lines("certifier-1", "stored backup")
        restart = ThreadPoolExecutor().submit(self.cluster.set_backup_interval, 64, 0)
        wait_until(lambda: self.cluster.count_log_lines("certifier-1", "taking backup") > started_count)
        with self.time_step("base backup", has_load=True):
            wait_until(lambda: self.cluster.count_log_lines("certifier-1", "stored backup") > stored_count)
        restart.result()
        self.cluster.set_backup_interval(1 << 20, 50)

    def measure_add_replica(self):
        self.cluster.start()
        with self.time_step("add a replica", has_load=True):
            node_id = re.search(r"replica-\d+", self.cluster.run("cluster", "add-node", "replica"))[0]
            wait_until(lambda: self.cluster.is_node_up(node_id))
        self.cluster.run("cluster", "remove-node", node_id)
        shutil.rmtree(self.cluster.directory / "data" / node_id)

    def measure_backup(self):
        self.cluster.start()
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        with self.time_step("backup", has_load=True):
            self.cluster.run("backup", "--to", self.directory / "backup")

    def measure_bulk(self):
        self.cluster.start()
        for name, sql in self.list_bulk_statements().items():
            with self.time_step(name, has_load=True):
                execute_sql(self.cluster.get_url(), sql)

    def measure_restore(self):
        self.cluster.destroy()
        self.restored_cluster.start()
        with self.time_step("restore"):
            run_with_phases(LAUNCHER, "restore", "--dir", self.restored_cluster.directory, "--from", self.directory / "backup",
                            "--work-directory", self.directory)
        self.restored_cluster.destroy()


def main():
    steps = [name.removeprefix("measure_") for name in vars(Experiment) if name.startswith("measure_")]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("size_gb", type=float, metavar="SIZE_GB")
    parser.add_argument("--directory", type=Path, required=True, help="for all files; the user postgres must be able to enter it")
    parser.add_argument("--steps", nargs="+", choices=steps, default=steps, metavar="STEP", help=f"default: {' '.join(steps)}")
    parser.add_argument("--port", type=int, default=11000)
    parser.add_argument("--rate", type=int, default=0, help="updates per second beside the cluster's operations")
    parser.add_argument("--keep", action="store_true", help="keep the files for later steps")
    options = parser.parse_args()
    os.environ.setdefault("LAZYREP_JAVA_OPTIONS", "-Xmx512m")
    options.directory.mkdir(exist_ok=True)
    experiment = Experiment(options.size_gb, options.directory.resolve(), options.port, options.rate)
    try:
        for step in options.steps:
            getattr(experiment, f"measure_{step}")()
    finally:
        for cluster in (experiment.cluster, experiment.restored_cluster):
            cluster.stop() if options.keep else cluster.destroy()
        if not options.keep:
            for name in ("source", "native", "backup", "load"):
                shutil.rmtree(options.directory / name, ignore_errors=True)


if __name__ == "__main__":
    main()
