package io.lazyrep.engine.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The applier reloads only the changed relations, which must give the result of a full load. */
class CatalogReloadTest {
  @RegisterExtension static final ReplicaPair PAIR = new ReplicaPair();

  private record TableDescription(Table table, List<Object> facts) {}

  @Test
  void followsChangesOfOneTable() {
    PAIR.commit(
        "CREATE TABLE t (id int NOT NULL, name text, n int)",
        "CREATE FUNCTION is_valid(int) RETURNS boolean IMMUTABLE RETURN true",
        "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
    commitAndCompare(
        "CREATE UNIQUE INDEX t_key ON t (id)",
        "ALTER INDEX t_key RENAME TO renamed_key",
        "ALTER TABLE t RENAME name TO title",
        "GRANT SELECT (title) ON t TO PUBLIC",
        "REVOKE SELECT (title) ON t FROM PUBLIC",
        "GRANT SELECT (ctid) ON t TO PUBLIC",
        "REVOKE SELECT (ctid) ON t FROM PUBLIC",
        "ALTER TABLE t ADD CONSTRAINT valid CHECK (is_valid(n))",
        "ALTER TABLE t DROP CONSTRAINT valid",
        "CREATE TRIGGER skip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION skip()",
        "DROP TRIGGER skip ON t",
        "CREATE RULE ignore AS ON DELETE TO t DO INSTEAD NOTHING",
        "DROP RULE ignore ON t",
        "ALTER TABLE t ALTER id DROP NOT NULL",
        "DROP INDEX renamed_key",
        "DROP TABLE t");
  }

  @Test
  void followsChangesOfTheObjectsThatATableNames() {
    PAIR.commit(
        "CREATE SCHEMA other",
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE COLLATION plain FROM \"C\"",
        "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1",
        "CREATE TABLE other.t (name text COLLATE plain PRIMARY KEY, m mood UNIQUE, ms mood[] UNIQUE)",
        "CREATE TABLE partial (id int, m mood)",
        "CREATE UNIQUE INDEX ON partial (twice(id)) WHERE m = 'sad'",
        "CREATE TABLE generated (id int, n int GENERATED ALWAYS AS (twice(id)) STORED)",
        "CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE leaf PARTITION OF root DEFAULT");
    commitAndCompare(
        "ALTER COLLATION plain RENAME TO bytewise",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
        "ALTER TYPE mood RENAME TO feeling",
        "ALTER FUNCTION twice RENAME TO doubled",
        "ALTER INDEX root_pkey RENAME TO root_key",
        "ALTER TABLE root DETACH PARTITION leaf",
        "ALTER SCHEMA other RENAME TO renamed",
        "DROP SCHEMA renamed CASCADE");
  }

  @Test
  void followsNewObjectsAndTheirLaterChanges() {
    PAIR.commit("CREATE TABLE t (id int PRIMARY KEY)");
    commitAndCompare(
        "CREATE SCHEMA added CREATE TABLE u (id int REFERENCES public.t)",
        "CREATE TYPE added.pair AS (a int, b int)",
        "CREATE DOMAIN amount AS int",
        "CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1",
        "ALTER TABLE t ADD total amount UNIQUE, ADD p added.pair, SET (fillfactor = 50)",
        "CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 + $1",
        "ALTER TYPE added.pair ADD ATTRIBUTE c regclass",
        "ALTER SCHEMA added RENAME TO moved",
        "DROP SCHEMA moved CASCADE");
  }

  @Test
  void followsChangesOfParentsThatLockNoChild() {
    PAIR.commit(
        "CREATE SCHEMA archive",
        "CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE branch (id int PRIMARY KEY) PARTITION BY LIST (id)",
        "CREATE TABLE leaf PARTITION OF branch DEFAULT",
        "CREATE TABLE child (id int REFERENCES leaf DEFERRABLE)",
        "CREATE TABLE first_base (id int)",
        "CREATE TABLE second_base (id int)");
    commitAndCompare(
        "ALTER TABLE root ATTACH PARTITION branch DEFAULT",
        "ALTER TABLE root RENAME TO trunk",
        "ALTER INDEX root_pkey RENAME TO trunk_pkey",
        "ALTER TABLE trunk SET SCHEMA archive",
        "ALTER TABLE archive.trunk DETACH PARTITION branch",
        "CREATE TABLE heir () INHERITS (second_base)",
        "ALTER TABLE heir INHERIT first_base",
        "DROP TABLE first_base CASCADE",
        "DROP TABLE branch CASCADE",
        "DROP SCHEMA archive CASCADE");
  }

  @Test
  void followsLocalMaintenance() {
    PAIR.commit(
        "CREATE TABLE parent (id int PRIMARY KEY)",
        "CREATE TABLE child (id int REFERENCES parent)");
    // The index gets another OID, and the table another file.
    PAIR.first.execute("REINDEX INDEX CONCURRENTLY parent_pkey");
    PAIR.first.execute("VACUUM FULL child");
    commitAndCompare("GRANT USAGE ON SCHEMA public TO PUBLIC");
    // A confined change finds the new index through either side of the foreign key.
    PAIR.first.execute("REINDEX INDEX CONCURRENTLY parent_pkey");
    commitAndCompare("ALTER TABLE child ADD name text");
    PAIR.first.execute("REINDEX INDEX CONCURRENTLY parent_pkey");
    commitAndCompare("ALTER TABLE parent ADD name text");
  }

  private static void commitAndCompare(String... statements) {
    ReplicaPair.Node node = PAIR.first;
    BackendConnection connection =
        node.server.await(
            () -> node.connector.connectAsSuperuser(SessionSettings.createAgentSettings()));
    for (String statement : statements) {
      PAIR.commit(statement);
      Catalog expected = node.server.await(() -> CatalogLoader.load(connection));
      assertThat(describeTables(node.database.getCatalog()))
          .as(statement)
          .usingRecursiveComparison()
          .isEqualTo(describeTables(expected));
      assertThat(node.database.getCatalog())
          .as(statement)
          .returns(expected.getObjectNamesHash(), Catalog::getObjectNamesHash)
          .returns(expected.hasDeferrableTriggers(), Catalog::hasDeferrableTriggers);
    }
    node.server.await(
        () -> {
          connection.close();
          return CompletableFuture.completedFuture(true);
        });
  }

  private static List<TableDescription> describeTables(Catalog catalog) {
    return catalog.getTables().stream()
        .sorted(Comparator.comparingLong(Table::oid))
        .map(
            table ->
                new TableDescription(
                    table,
                    List.of(String.valueOf(catalog.findTableSet(List.of(table.oid()), true)))))
        .toList();
  }
}
