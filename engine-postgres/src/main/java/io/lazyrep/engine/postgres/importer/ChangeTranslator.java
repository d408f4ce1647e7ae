package io.lazyrep.engine.postgres.importer;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.CatalogLoader;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.ByteString;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.QueryResult;
import io.lazyrep.engine.postgres.connection.Row;
import io.lazyrep.engine.postgres.importer.decoding.ChangeBatch;
import io.lazyrep.engine.postgres.importer.decoding.NetChanges;
import io.lazyrep.engine.postgres.importer.decoding.SourceTable;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.server.PostgresServer;
import io.lazyrep.engine.postgres.server.PostmasterFile;
import io.lazyrep.sql.SqlText;
import io.lazyrep.transport.NettyReactor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns the source's changes into those of a writeset, by reading a staging engine that has applied
 * all earlier ones. Replicas apply a writeset without firing triggers or referential actions, whose
 * effects the source has already sent as rows. The methods block.
 */
public final class ChangeTranslator implements AutoCloseable {
  /**
   * Returns the tables {@code $1} and those that reference them, each with whether {@code $1} has
   * all of its partitions. pgoutput lists only those, but a foreign key also names a partitioned
   * table.
   */
  private static final String REFERENCING_TABLES_QUERY =
      """
      WITH RECURSIVE tables (oid) AS (
        SELECT unnest($1::oid[])
        UNION SELECT conrelid FROM tables t JOIN pg_constraint ON confrelid = t.oid)
      SELECT nspname::text, relname::text, CASE WHEN relkind = 'p' THEN NOT EXISTS (
          SELECT FROM pg_partition_tree(c.oid::regclass) WHERE isleaf AND relid::oid <> ALL ($1::oid[]))
        ELSE c.oid = ANY ($1::oid[]) END
      FROM tables t JOIN pg_class c ON c.oid = t.oid JOIN pg_namespace n ON n.oid = relnamespace""";

  /** Returns the fields of {@link TableSettings} for table {@code $1}. */
  private static final String SETTINGS_QUERY =
      """
      SELECT CASE WHEN lazyrep_internal.has_time_zone_index($1::int8::oid)
          THEN lazyrep_internal.get_default_time_zone()::text ELSE '{}' END,
        CASE WHEN EXISTS (
            SELECT FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
            WHERE adrelid = $1::int8::oid AND attgenerated = 's'
              AND (lazyrep_internal.may_use_time_zone(adbin) OR NOT lazyrep_internal.is_repeatable(adbin)))
          THEN lazyrep_internal.get_default_index_settings($1::int8::oid)::text END""";

  private static final String USE_SETTINGS =
      "SELECT lazyrep_set_config(key, value, true) FROM jsonb_each_text($1::text::jsonb || $2::text::jsonb)";

  /**
   * The database's defaults, which stand for the unknown settings of the source's writers.
   *
   * @param generationSettings JSON, or null if no generated column can depend on a setting
   */
  private record TableSettings(
      Step.IndexSettings indexSettings, @Nullable String generationSettings) {}

  private static final int VIEW_FETCH_ROW_COUNT = 100;
  private static final long VIEW_BATCH_BYTES = 16 << 20;

  /** Commits {@code Writeset.changes}. */
  @FunctionalInterface
  public interface ChangeConsumer {
    void acceptChanges(byte[] changes) throws IOException;
  }

  private final NettyReactor reactor;
  private final BackendConnection connection;
  private final Catalog catalog;
  private final Map<Long, String> imageQueries = new HashMap<>();
  private final Map<Long, TableSettings> settingsByOid = new HashMap<>();
  private final List<String> probeSettings;

  /** Null outside {@link #beginProbing} and {@link #endProbing}. */
  private @Nullable Set<Long> ambiguousOids;

  /** The OIDs of the relations in which a row may refer to a missing object. */
  private final Set<Long> uncheckedOids = new HashSet<>();

  private long imageBytes;

  /** The engine in {@code engineDirectory} must run. */
  public ChangeTranslator(NettyReactor reactor, ClusterConfig cluster, Path engineDirectory)
      throws IOException {
    this.reactor = reactor;
    Path socket =
        PostmasterFile.read(engineDirectory.resolve(PostgresServer.DATA)).orElseThrow().getSocket();
    Map<String, String> settings = SessionSettings.createAgentSettings();
    settings.put("synchronous_commit", "on");
    settings.put("enable_seqscan", "off");
    connection =
        runStep(
            () ->
                new Connector(
                        reactor.getEventLoop(),
                        reactor.getUnixChannelType(),
                        socket,
                        cluster.database())
                    .connectAsSuperuser(settings));
    catalog = runStep(() -> CatalogLoader.load(connection));
    probeSettings =
        runStep(
                () ->
                    connection.query("SELECT unnest(lazyrep_internal.list_probe_settings())::text"))
            .rows()
            .stream()
            .map(row -> row.getString(0))
            .toList();
    // An earlier run of the import may have applied such a row.
    runStep(() -> connection.query("SELECT lazyrep_internal.list_referencing_relations()::int8"))
        .rows()
        .forEach(row -> uncheckedOids.add(row.getLong(0)));
  }

  /** Returns every table, under its name in {@code TableAccess}. */
  public List<String> listRootNames() {
    return catalog.getTables().stream().map(Table::rootName).distinct().toList();
  }

  /**
   * Throws if a row of the engine refers to a missing object, which would prevent every DROP in the
   * cluster. After its first success, it reads only the relations that have received such a row.
   */
  public void checkObjectReferences() throws IOException {
    for (long oid : uncheckedOids) {
      runStep(
          () ->
              connection.query(
                  """
                  SELECT lazyrep_internal.check_object_references(oid, NULL::integer)
                  FROM pg_class WHERE oid = $1::int8::oid AND relispopulated""",
                  oid));
    }
    uncheckedOids.clear();
  }

  /** Starts to record the tables that {@link #endProbing} returns. */
  public void beginProbing() {
    ambiguousOids = new HashSet<>();
  }

  /**
   * Returns the source's OIDs of the tables that have received a row whose generated value depends
   * on the settings of its writer. pgoutput omits both, so only a comparison can confirm that
   * value.
   */
  public Set<Long> endProbing() {
    Set<Long> oids = Objects.requireNonNullElse(ambiguousOids, Set.of());
    ambiguousOids = null;
    return oids;
  }

  /** Makes everything durable that the engine has applied, which it commits asynchronously. */
  public void flushEngine() throws IOException {
    runStep(() -> connection.query("SELECT pg_logical_emit_message(true, 'lazyrep', ''::text)"));
  }

  /**
   * Returns {@code Writeset.changes}, or nothing if the row images exceed {@code maxBytes}. They
   * can be far larger than the batch, which lacks the old rows and the unchanged values.
   */
  public Optional<byte[]> translateBatch(ChangeBatch batch, long maxBytes) throws IOException {
    List<Step> steps = new ArrayList<>();
    if (!batch.getTruncatedTables().isEmpty()) {
      steps.add(translateTruncation(batch));
    }
    imageBytes = 0;
    for (NetChanges changes : batch.getRowChanges()) {
      Table table = getTable(changes.getTable());
      steps.addAll(loadSettings(table).indexSettings().wrapRows(translateRows(changes, maxBytes)));
      if (imageBytes > maxBytes) {
        return Optional.empty();
      }
    }
    return Optional.of(new Changes(steps).encode());
  }

  /**
   * Returns the changes that make the materialized view with the SQL name {@code view} unpopulated.
   */
  public static byte[] translateUnpopulatedView(String view) {
    return new Changes(
            List.of(new Step.AgentStatement("REFRESH MATERIALIZED VIEW " + view + " WITH NO DATA")))
        .encode();
  }

  /** Passes the changes that replace the rows of {@code view} with the engine's, in batches. */
  public void translateViewRows(String view, ChangeConsumer consumer) throws IOException {
    Row description =
        runStep(
                () ->
                    connection.query(
                        """
                        SELECT nspname::text, relname::text, lazyrep_internal.get_image_expression(oid)
                        FROM lazyrep_internal.user_relations WHERE oid = $1::text::regclass""",
                        view))
            .getOnlyRow();
    TableName name = new TableName(description.getString(0), description.getString(1));
    Table table = Objects.requireNonNull(catalog.findTable(name), view);
    uncheckedOids.add(table.oid());
    // A held cursor keeps its rows while the engine applies the batches.
    runStep(
        () ->
            connection.query(
                "DECLARE view_rows CURSOR WITH HOLD FOR SELECT NULL::bytea, %s FROM %s t"
                    .formatted(description.getString(2), view)));
    String literal = SqlText.quoteLiteral(view);
    String startSql = "SELECT lazyrep_internal.begin_view_copy(" + literal + ")";
    Step end = new Step.AgentStatement("SELECT lazyrep_internal.end_view_copy(" + literal + ")");
    Step.Rows rows = fetchViewRows(table);
    do {
      List<Step> steps = new ArrayList<>(List.of(new Step.AgentStatement(startSql)));
      steps.addAll(loadSettings(table).indexSettings().wrapRows(rows));
      steps.add(end);
      consumer.acceptChanges(new Changes(steps).encode());
      // Unlike begin_view_copy, this keeps the rows of the earlier batches.
      startSql =
          "UPDATE pg_class SET relkind = 'r', relhasrules = false WHERE oid = %s::regclass"
              .formatted(literal);
      rows = fetchViewRows(table);
    } while (!rows.inserted().isEmpty());
    runStep(() -> connection.query("CLOSE view_rows"));
  }

  private Step.Rows fetchViewRows(Table table) throws IOException {
    Step.Rows step =
        new Step.Rows(table.name(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    long byteCount = 0;
    List<Row> rows;
    do {
      rows =
          runStep(() -> connection.query("FETCH " + VIEW_FETCH_ROW_COUNT + " FROM view_rows"))
              .rows();
      for (Row row : rows) {
        addImages(table, row, step);
        byteCount += getLength(row, 1);
      }
    } while (!rows.isEmpty() && byteCount < VIEW_BATCH_BYTES);
    return step;
  }

  /** Whether replicas must apply {@code changes} as a schema change. */
  public static boolean containsStatement(byte[] changes) {
    return Changes.decode(changes).steps().stream().anyMatch(Step.AgentStatement.class::isInstance);
  }

  private Step translateTruncation(ChangeBatch batch) throws IOException {
    String oids =
        batch.getTruncatedTables().stream()
            .map(table -> Long.toString(getTable(table).oid()))
            .collect(Collectors.joining(",", "{", "}"));
    List<Row> tables = runStep(() -> connection.query(REFERENCING_TABLES_QUERY, oids)).rows();
    if (tables.stream().allMatch(row -> row.getBoolean(2))) {
      return new Step.Truncate(
          tables.stream().map(row -> new TableName(row.getString(0), row.getString(1))).toList());
    }
    // The source has dropped a foreign key for its TRUNCATE, which the copy would refuse.
    return new Step.AgentStatement(
        batch.getTruncatedTables().stream()
            .map(table -> "DELETE FROM ONLY " + table.name().toSql())
            .collect(Collectors.joining(";\n")));
  }

  private Step.Rows translateRows(NetChanges changes, long maxBytes) throws IOException {
    Table table = getTable(changes.getTable());
    String sql = prepareImageQuery(changes.getTable());
    byte[] input = ImageQuery.encodeRows(changes.listRows());
    String settings = loadSettings(table).generationSettings();
    List<Row> rows = new ArrayList<>();
    runImageQuery(
        sql,
        input,
        settings,
        "{}",
        row -> {
          imageBytes += getLength(row, 0) + getLength(row, 1);
          if (imageBytes <= maxBytes) {
            rows.add(row);
          }
        });
    Set<Long> oids = ambiguousOids;
    if (settings != null
        && oids != null
        && !oids.contains(changes.getTable().oid())
        && imageBytes <= maxBytes
        && dependsOnSettings(sql, input, settings, rows)) {
      oids.add(changes.getTable().oid());
    }
    Step.Rows step =
        new Step.Rows(table.name(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Row row : rows) {
      if (row.getBoolean(2)) {
        throw new UnresumableImportException(
            "the source has changed a row of table " + table.name() + " that the copy lacks");
      }
      if (row.getBoolean(3)) {
        uncheckedOids.add(table.oid());
      }
      addImages(table, row, step);
    }
    return step;
  }

  /** Whether the image query fails, or has other new images than {@code rows}, in a probe. */
  private boolean dependsOnSettings(String sql, byte[] input, String settings, List<Row> rows) {
    for (String probe : probeSettings) {
      List<Row> probeRows = new ArrayList<>();
      try {
        runImageQuery(sql, input, settings, probe, probeRows::add);
      } catch (IOException failure) {
        return true;
      }
      for (int index = 0; index < rows.size(); index++) {
        if (!Arrays.equals(
            rows.get(index).getNullableBytes(1), probeRows.get(index).getNullableBytes(1))) {
          return true;
        }
      }
    }
    return false;
  }

  /** {@code settings} and {@code overrides} are JSON, and apply only to this query. */
  private void runImageQuery(
      String sql, byte[] input, @Nullable String settings, String overrides, Consumer<Row> consumer)
      throws IOException {
    runStep(
        () -> {
          if (settings != null) {
            connection.enqueue(USE_SETTINGS, settings, overrides);
          }
          CompletableFuture<QueryResult> result =
              connection.enqueueStreaming(sql, consumer, (Object) input);
          return connection.sync().thenCompose(synced -> result);
        });
  }

  private TableSettings loadSettings(Table table) throws IOException {
    TableSettings settings = settingsByOid.get(table.oid());
    if (settings == null) {
      Row row = runStep(() -> connection.query(SETTINGS_QUERY, table.oid())).getOnlyRow();
      settings =
          new TableSettings(new Step.IndexSettings(row.getString(0)), row.getNullableString(1));
      settingsByOid.put(table.oid(), settings);
    }
    return settings;
  }

  private static void addImages(Table table, Row row, Step.Rows step) {
    byte[] oldImage = row.getNullableBytes(0);
    byte[] newImage = row.getNullableBytes(1);
    for (int column = 0; column < 2; column++) {
      if (!row.isNull(column) && !table.hasTextImages()) {
        RowImage.normalizeImage(row.getBytes(column));
      }
    }
    if (oldImage != null
        && newImage != null
        && !table.identity().isEmpty()
        && selectFixedFields(table, oldImage).equals(selectFixedFields(table, newImage))) {
      step.updated().add(newImage);
      return;
    }
    if (oldImage != null) {
      step.deleted().add(oldImage);
    }
    if (newImage != null) {
      step.inserted().add(newImage);
    }
  }

  private static ByteString selectFixedFields(Table table, byte[] image) {
    return RowImage.parse(image, table.hasTextImages(), table.columns().size())
        .selectFields(table.fixedFields());
  }

  private static long getLength(Row row, int column) {
    return row.isNull(column) ? 0 : row.getBytes(column).length;
  }

  private String prepareImageQuery(SourceTable source) throws IOException {
    String sql = imageQueries.get(source.oid());
    if (sql == null) {
      long oid = getTable(source).oid();
      List<Row> columns = runStep(() -> connection.query(ImageQuery.COLUMNS_QUERY, oid)).rows();
      Row expressions =
          runStep(
                  () ->
                      connection.query(
                          "SELECT lazyrep_internal.get_image_expression($1::int8::oid), lazyrep_internal.build_dangling_condition($1::int8::oid)",
                          oid))
              .getOnlyRow();
      sql =
          new ImageQuery(
                  source, columns, expressions.getString(0), expressions.getNullableString(1))
              .buildSql();
      imageQueries.put(source.oid(), sql);
    }
    return sql;
  }

  private Table getTable(SourceTable source) {
    return Objects.requireNonNull(catalog.findTable(source.name()), source.name()::toString);
  }

  private <T> T runStep(Supplier<CompletableFuture<T>> step) throws IOException {
    try {
      return CompletableFuture.supplyAsync(step, reactor).thenCompose(result -> result).join();
    } catch (CompletionException failure) {
      throw new IOException(
          "a query of the local copy failed: " + Futures.unwrap(failure).getMessage(), failure);
    }
  }

  @Override
  public void close() {
    reactor.execute(connection::close);
  }
}
