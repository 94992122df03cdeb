"""PostgreSQL and Spark, which evaluate a query over one Arrow table."""

import os
import re
import signal
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet
import pytest
from psycopg import sql
from py4j.protocol import Py4JJavaError
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession
from support.program import wait_until

TABLE_NAME = "new \"rows` 'x"
POSTGRESQL_TYPES = {
    pa.float32(): "real",
    pa.float64(): "float8",
    pa.int32(): "integer",
    pa.int64(): "bigint",
    pa.bool_(): "boolean",
    pa.string(): "text",
    pa.date32(): "date",
    pa.timestamp("us"): "timestamp",
    pa.timestamp("us", "UTC"): "timestamptz",
}
# No result may depend on these.
POSTGRESQL_SETTINGS = ["timezone=Asia/Tokyo", "datestyle=SQL,DMY", "standard_conforming_strings=off"]


class QueryError(Exception):
    pass


class Postgresql:
    dialect = "postgresql"

    def __init__(self, connection):
        self.connection = connection

    def load_table(self, table):
        name = sql.Identifier(TABLE_NAME)
        columns = (
            sql.Identifier(field.name)
            + sql.SQL(" numeric" if pa.types.is_decimal(field.type) else f" {POSTGRESQL_TYPES[field.type]}")
            for field in table.schema
        )
        statement = sql.SQL("DROP TABLE IF EXISTS {0}; CREATE TABLE {0} ({1})")
        self.connection.execute(statement.format(name, sql.SQL(", ").join(columns)))
        with self.connection.cursor().copy(sql.SQL("COPY {} FROM STDIN").format(name)) as copy:
            for row in table.to_pylist():
                copy.write_row(list(row.values()))

    def run_query(self, query, column_names):
        columns = sql.SQL(", ").join(map(sql.Identifier, column_names)).as_string(self.connection)
        try:
            return self.connection.execute(f"SELECT {columns} FROM ({query}) AS decisions").fetchall()
        except psycopg.Error as error:
            raise QueryError(error.diag.message_primary) from None


class Spark:
    dialect = "spark"

    def __init__(self, session, directory):
        self.session, self.directory = session, directory

    def load_table(self, table):
        path = Path(tempfile.mkdtemp(dir=self.directory), "rows.parquet")
        pyarrow.parquet.write_table(table, path)
        self.session.read.parquet(str(path)).createOrReplaceTempView(quote_spark_name(TABLE_NAME))

    def run_query(self, query, column_names):
        try:
            return [
                tuple(row) for row in self.session.sql(query).select(*map(quote_spark_name, column_names)).collect()
            ]
        except (Py4JJavaError, PySparkException) as error:
            raise QueryError("\n".join(re.findall(r"^(?!\s).+", str(error), re.MULTILINE))) from None


def quote_spark_name(name):
    return "`" + name.replace("`", "``") + "`"


@contextmanager
def start_postgresql():
    """Listens only on a Unix socket. The user nobody cannot enter pytest's directories."""
    account = {"user": "nobody", "group": "nogroup", "extra_groups": []} if os.geteuid() == 0 else {}
    programs = Path(sys.prefix, "bin").resolve()
    with tempfile.TemporaryDirectory() as directory:
        if account:
            subprocess.run(["chown", "nobody", directory], check=True)
        arguments = [f"--pgdata={directory}/data", "--username=test", "--auth=trust", "--encoding=UTF8", "--no-sync"]
        subprocess.run([programs / "initdb", "--locale=C.UTF-8", *arguments], check=True, cwd=directory, **account)
        settings = ["listen_addresses=", f"unix_socket_directories={directory}", "fsync=off", *POSTGRESQL_SETTINGS]
        arguments = ["-D", f"{directory}/data", *(f"--{setting}" for setting in settings)]
        with subprocess.Popen([programs / "postgres", *arguments], cwd=directory, **account) as server:
            try:
                wait_until(lambda: subprocess.run([programs / "pg_isready", "-q", "-h", directory]).returncode == 0)
                with psycopg.connect(host=directory, user="test", dbname="postgres", autocommit=True) as connection:
                    yield Postgresql(connection)
            finally:
                server.send_signal(signal.SIGQUIT)


@contextmanager
def start_spark(directory):
    settings = {
        "spark.master": "local[2]",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.extraJavaOptions": f"-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Djava.io.tmpdir={directory}",
        "spark.log.level": "OFF",
        "spark.sql.adaptive.enabled": "false",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.session.timeZone": "Asia/Tokyo",
        "spark.sql.warehouse.dir": str(directory / "warehouse"),
    }
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("JAVA_HOME", str(Path(sys.prefix, "lib/jvm")))
        patch.setenv("SPARK_LOCAL_IP", "127.0.0.1")
        patch.setenv("PYSPARK_PYTHON", sys.executable)
        session = SparkSession.builder.config(map=settings).getOrCreate()
    with session:
        yield Spark(session, directory)
