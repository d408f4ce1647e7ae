package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.ScopeType;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Attribute;
import io.lazyrep.engine.postgres.catalog.CatalogRows.ForeignKey;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Index;
import io.lazyrep.engine.postgres.catalog.CatalogRows.IndexColumn;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Relation;
import io.lazyrep.engine.postgres.catalog.KeyTypes.KeyForm;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import io.lazyrep.sql.SqlText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the row identity and the conflict keys of one table from its indexes. */
final class TableBuilder {
  /**
   * A foreign key with the key columns and the table name of its parent.
   *
   * @param isCrossType whether only the server can tell which parent row a child references
   */
  record Reference(
      ForeignKey foreignKey,
      List<IndexColumn> parentColumns,
      String parentRootName,
      boolean isCrossType) {}

  /** The operand types anyarray and oidvector. {@code ARRAY[key]} would add a dimension. */
  private static final Set<Long> ARRAY_OPERAND_OIDS = Set.of(2277L, 30L);

  /** For the types xml and xml[], and their domains. */
  private static final Map<Long, String> IMAGE_CASTS = Map.of(142L, "::text", 143L, "::text[]");

  private final KeyTypes keyTypes;
  private final Relation relation;
  private final String rootName;
  private final List<Attribute> attributes;
  private final Collection<List<IndexColumn>> indexes;
  private final List<Reference> references;

  /** The select list of the derived key record. */
  private final List<String> derivedFields = new ArrayList<>();

  private boolean needsDerivation;

  /** The primary key is the first of {@code indexes}. */
  TableBuilder(
      KeyTypes keyTypes,
      Relation relation,
      String rootName,
      List<Attribute> attributes,
      Collection<List<IndexColumn>> indexes,
      List<Reference> references) {
    this.keyTypes = keyTypes;
    this.relation = relation;
    this.rootName = rootName;
    this.attributes = attributes;
    this.indexes = indexes;
    this.references = references;
  }

  Table build() {
    List<IndexColumn> identityIndex =
        indexes.stream().filter(this::identifiesRows).findFirst().orElse(List.of());
    needsDerivation =
        relation.hasTextImages()
            || identityIndex.stream()
                .anyMatch(column -> keyTypes.mayLackEquality(column.typeOid()));
    TableKeys keys = buildKeys(identityIndex, false);
    if (needsDerivation) {
      keys = buildKeys(identityIndex, true);
    }
    List<Table.IdentityColumn> identity = new ArrayList<>();
    for (IndexColumn column : identityIndex) {
      if (keyTypes.mayLackEquality(column.typeOid()) || keyTypes.mayHaveAmbiguousOperator(column)) {
        // Unlike a cast to text, which a client can define, concat calls the output function.
        identity.add(
            new Table.IdentityColumn(
                getField(column.number()),
                "COLLATE pg_catalog.\"C\" OPERATOR(pg_catalog.=)",
                "pg_catalog.concat(",
                ")"));
        continue;
      }
      String collation = column.collation() == null ? "" : "COLLATE " + column.collation() + " ";
      // The parser does not match a domain with the operand type anyenum.
      CatalogRows.DataType baseType = keyTypes.getBaseType(column.typeOid());
      boolean isEnumDomain = baseType.kind().equals("e") && baseType.oid() != column.typeOid();
      identity.add(
          new Table.IdentityColumn(
              getField(column.number()),
              collation + column.operator(),
              "",
              isEnumDomain ? "::" + baseType.name() : ""));
    }
    boolean needsOwnerRights = relation.hasTextImages() || relation.hasUserExpressions();
    return new Table(
        relation.oid(),
        relation.name(),
        rootName,
        relation.fileNode(),
        relation.hasTextImages(),
        needsOwnerRights,
        attributes.stream()
            .flatMap(attribute -> keyTypes.getBaseType(attribute.typeOid()).labelHashes().stream())
            .collect(Collectors.toUnmodifiableSet()),
        !needsOwnerRights && supportsMerge(identityIndex),
        attributes.stream().map(this::buildColumn).toList(),
        identity,
        identity.stream().mapToInt(Table.IdentityColumn::field).toArray(),
        listFixedFields(),
        keys);
  }

  private Table.Column buildColumn(Attribute attribute) {
    return new Table.Column(
        attribute.name(),
        attribute.typeOid(),
        attribute.isGenerated(),
        attribute.isVirtual(),
        attribute.isAlwaysIdentity(),
        BinaryValues.isArray((int) attribute.typeOid()),
        keyTypes.hasObjectReferences(attribute.typeOid()),
        IMAGE_CASTS.getOrDefault(keyTypes.getBaseType(attribute.typeOid()).oid(), ""),
        attribute.inputNumbers().stream().map(number -> getField(number.intValue())).toList());
  }

  /** A merge join could scan the whole of an index that starts with a later key column. */
  private boolean supportsMerge(List<IndexColumn> identityIndex) {
    return !relation.hasRules()
        && !identityIndex.isEmpty()
        && !ARRAY_OPERAND_OIDS.contains(identityIndex.get(0).operandTypeOid())
        && identityIndex.stream()
            .skip(1)
            .noneMatch(column -> relation.leadingNumbers().contains((long) column.number()));
  }

  private boolean identifiesRows(List<IndexColumn> columns) {
    Index index = columns.get(0).index();
    return !index.isExclusion()
        && index.predicate() == null
        && index.isImmediate()
        && columns.stream()
            .allMatch(
                column ->
                    column.number() > 0
                        && column.operator() != null
                        && attributes.get(getField(column.number())).isNotNull());
  }

  private int[] listFixedFields() {
    Set<Long> numbers = new HashSet<>();
    for (List<IndexColumn> columns : indexes) {
      numbers.addAll(columns.get(0).index().expressionNumbers());
      columns.stream()
          .filter(column -> column.number() > 0)
          .forEach(column -> numbers.add((long) column.number()));
    }
    return IntStream.range(0, attributes.size())
        .filter(
            field ->
                numbers.contains(0L)
                    || numbers.contains((long) attributes.get(field).number())
                    || attributes.get(field).isAlwaysIdentity())
        .toArray();
  }

  /**
   * Without {@code isDerived}, the result is valid only if {@link #needsDerivation} stays false.
   */
  private TableKeys buildKeys(List<IndexColumn> identityIndex, boolean isDerived) {
    long rowSeed = Hashing.hash(0, relation.name().toSql());
    KeyDefinition rowKey = null;
    List<KeyDefinition> constraintKeys = new ArrayList<>();
    List<TableKeys.ReferenceableKey> referenceableKeys = new ArrayList<>();
    for (List<IndexColumn> columns : indexes) {
      Index index = columns.get(0).index();
      List<Integer> numbers = columns.stream().map(IndexColumn::number).toList();
      KeyDefinition key = buildKey(rootName, columns, numbers, index.areNullsDistinct(), isDerived);
      constraintKeys.add(key);
      if (index.isUnique() && index.predicate() == null && !numbers.contains(0)) {
        referenceableKeys.add(
            new TableKeys.ReferenceableKey(
                key, numbers.stream().mapToInt(this::getField).toArray()));
      }
      if (columns.equals(identityIndex)) {
        rowKey =
            new KeyDefinition(
                rootName, rowSeed, -1, key.fields(), key.encodings(), true, key.isLossy(), true);
      }
    }
    // A foreign key to a partitioned table has one catalog row for each partition.
    Map<String, KeyDefinition> referenceKeys = new LinkedHashMap<>();
    for (Reference reference : references) {
      if (reference.isCrossType()) {
        continue;
      }
      ForeignKey foreignKey = reference.foreignKey();
      List<IndexColumn> columns = reference.parentColumns();
      List<Integer> numbers =
          columns.stream()
              .map(column -> foreignKey.parentNumbers().indexOf((long) column.number()))
              .map(position -> foreignKey.numbers().get(position).intValue())
              .toList();
      referenceKeys.computeIfAbsent(
          columns.get(0).index().rootName() + numbers,
          name -> buildKey(reference.parentRootName(), columns, numbers, true, isDerived));
    }
    return new TableKeys(
        isDerived ? String.join(", ", derivedFields) : null,
        rowSeed,
        rowKey,
        constraintKeys,
        referenceableKeys,
        List.copyOf(referenceKeys.values()),
        listScopeKeys());
  }

  /** A member of a tree has none, because its versions are those of the root. */
  private List<ScopeKey> listScopeKeys() {
    if (relation.hasTextImages() || !relation.name().toString().equals(rootName)) {
      return List.of();
    }
    Stream<List<Integer>> indexed =
        indexes.stream().map(columns -> columns.stream().map(IndexColumn::number).toList());
    Stream<List<Integer>> referencing =
        references.stream()
            .map(
                reference ->
                    reference.foreignKey().numbers().stream().map(Long::intValue).toList());
    return ScopeKey.listPrefixes(
        rootName, Stream.concat(indexed, referencing).map(this::listScopeColumns).toList());
  }

  private List<ScopeKey.@Nullable Column> listScopeColumns(List<Integer> numbers) {
    List<ScopeKey.@Nullable Column> columns = new ArrayList<>();
    for (int number : numbers) {
      Attribute attribute = number > 0 ? attributes.get(getField(number)) : null;
      ScopeType type = attribute == null ? null : ScopeType.find(attribute.typeOid());
      columns.add(
          attribute == null
                  || type == null
                  || attribute.isGenerated()
                  || !attribute.isDeterministic()
              ? null
              : new ScopeKey.Column(attribute.name(), getField(number), type));
    }
    return columns;
  }

  /** Builds the key of the index {@code columns} from this table's attributes {@code numbers}. */
  private KeyDefinition buildKey(
      String keyRootName,
      List<IndexColumn> columns,
      List<Integer> numbers,
      boolean areNullsDistinct,
      boolean isDerived) {
    Index index = columns.get(0).index();
    // Without exact SQL, the key covers every row and omits the expressions.
    String predicate = index.hasExactText() ? index.predicate() : null;
    needsDerivation |= predicate != null;
    int predicateField =
        isDerived && predicate != null ? addDerivedField("(" + predicate + ") IS TRUE") : -1;
    int[] fields = new int[columns.size()];
    List<KeyEncoding> encodings = new ArrayList<>();
    boolean isLossy = !index.hasExactText();
    for (int position = 0; position < fields.length; position++) {
      KeyForm form = keyTypes.chooseForm(columns.get(position));
      String value = columns.get(position).expression();
      if (value != null && !index.hasExactText()) {
        form = KeyTypes.createIgnoredForm();
        value = "0";
      }
      encodings.add(form.encoding());
      isLossy |= form.isLossy();
      if (value == null) {
        fields[position] = getField(numbers.get(position));
        Attribute attribute = attributes.get(fields[position]);
        value = SqlText.quoteIdentifier(attribute.name());
        needsDerivation |= !keyTypes.isDirect(form, attribute.typeOid());
      } else {
        needsDerivation = true;
      }
      if (isDerived) {
        String sql = form.sqlPrefix() + value + form.sqlSuffix();
        // An expression may fail for the rows that the predicate excludes.
        fields[position] =
            addDerivedField(
                predicate == null ? sql : "CASE WHEN " + predicate + " THEN " + sql + " END");
      }
    }
    return new KeyDefinition(
        keyRootName,
        Hashing.hash(1, index.rootName()),
        predicateField,
        fields,
        encodings,
        areNullsDistinct,
        isLossy,
        false);
  }

  private int addDerivedField(String sql) {
    derivedFields.add(sql);
    return derivedFields.size() - 1;
  }

  private int getField(int attributeNumber) {
    for (int field = 0; field < attributes.size(); field++) {
      if (attributes.get(field).number() == attributeNumber) {
        return field;
      }
    }
    throw new IllegalStateException(relation.name() + " has no attribute " + attributeNumber);
  }
}
