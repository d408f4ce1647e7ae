package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.DataType;
import io.lazyrep.engine.postgres.catalog.CatalogRows.IndexColumn;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses a form of each key column that is equal whenever its index calls two values equal. */
final class KeyTypes {
  /**
   * The form of one key column.
   *
   * @param sqlPrefix with {@code sqlSuffix}, surrounds the SQL of a value to give the form
   * @param directTypeNames the types whose own binary form needs no such conversion
   */
  record KeyForm(
      KeyEncoding encoding, String sqlPrefix, String sqlSuffix, Set<String> directTypeNames) {
    /** Whether different values can have the same form. An array's hash omits its bounds. */
    boolean isLossy() {
      return encoding == KeyEncoding.IGNORED || sqlPrefix.equals(HASH_PREFIX);
    }
  }

  private static final String HASH_PREFIX = "lazyrep_internal.hash_value((";

  private static final Set<String> INTEGERS = qualifyNames("int2 int4 int8");
  private static final Set<String> TEXTS = qualifyNames("text \"varchar\" name");
  private static final String BPCHAR = "pg_catalog.bpchar";
  private static final String NUMERIC = "pg_catalog.\"numeric\"";

  /** The types whose hash function agrees with their equality under every collation. */
  private static final Set<String> COLLATED_HASHES = qualifyNames("text \"varchar\"");

  /** The types whose values are equal exactly if their binary forms are. */
  private static final Set<String> BYTEWISE =
      qualifyNames(
          "bool bytea \"char\" oid macaddr macaddr8 money date \"time\" \"timestamp\" timestamptz"
              + " \"bit\" varbit uuid pg_lsn");

  private final Map<Long, DataType> types;

  KeyTypes(Map<Long, DataType> types) {
    this.types = types;
  }

  KeyForm chooseForm(IndexColumn column) {
    DataType columnType = getBaseType(column.typeOid());
    if (column.operator() == null) {
      return createIgnoredForm();
    }
    if (holdsObjectIds(columnType)) {
      // The engine would hash the OIDs, which differ between replicas. Their names do not.
      if (columnType.kind().equals("e")) {
        return createCastForm(KeyEncoding.BYTES, columnType, Set.of(columnType.name()));
      }
      return hasUniqueText(columnType)
          ? new KeyForm(KeyEncoding.BYTES, "nullif(format('%s', ", "), '')", Set.of())
          : createIgnoredForm();
    }
    // The operator class decides the equality. A text column can have that of bpchar or citext.
    DataType operandType = types.get(column.operandTypeOid());
    DataType type =
        operandType == null || operandType.kind().equals("p") ? columnType : operandType;
    if (INTEGERS.contains(type.name())) {
      return new KeyForm(KeyEncoding.INTEGER, "(", ")::int8", INTEGERS);
    }
    if (TEXTS.contains(type.name()) && column.isDeterministic()) {
      return createCastForm(KeyEncoding.BYTES, type, TEXTS);
    }
    if (type.name().equals(BPCHAR) && column.isDeterministic()) {
      return createCastForm(KeyEncoding.PADDED_TEXT, type, Set.of(BPCHAR));
    }
    if (type.name().equals(NUMERIC)) {
      return createCastForm(KeyEncoding.NUMERIC, type, Set.of(NUMERIC));
    }
    if (BYTEWISE.contains(type.name())) {
      return createCastForm(KeyEncoding.BYTES, type, Set.of(type.name()));
    }
    // Only the hash function of text follows a nondeterministic collation. The cast trims bpchar.
    boolean isText = TEXTS.contains(type.name()) || type.name().equals(BPCHAR);
    if (!isText && !isHashable(type, column.collation() != null && column.isDeterministic())) {
      return createIgnoredForm();
    }
    String collation = column.collation() == null ? "" : " COLLATE " + column.collation();
    return new KeyForm(
        KeyEncoding.INTEGER,
        HASH_PREFIX,
        ")::" + (isText ? "pg_catalog.text" : type.name()) + collation + ")",
        Set.of());
  }

  /** Whether the binary form of a column of {@code typeOid} is already {@code form}. */
  boolean isDirect(KeyForm form, long typeOid) {
    return form.encoding() == KeyEncoding.IGNORED
        || form.directTypeNames().contains(getBaseType(typeOid).name());
  }

  /** Whether it is a container whose comparison can fail, as that of {@code json[]} does. */
  boolean mayLackEquality(long typeOid) {
    return streamComponents(getBaseType(typeOid))
        .anyMatch(
            part ->
                part.components().isEmpty()
                    ? !part.hasHashFunction()
                        && !holdsObjectIds(part)
                        && !BYTEWISE.contains(part.name())
                    : mayLackEquality(part.oid()));
  }

  /** A polymorphic operator is no exact match, so it competes with that of a cast's target type. */
  boolean mayHaveAmbiguousOperator(IndexColumn column) {
    DataType operandType = types.get(column.operandTypeOid());
    return (operandType == null || operandType.kind().equals("p"))
        && getBaseType(column.typeOid()).hasImplicitCast();
  }

  boolean hasObjectReferences(long typeOid) {
    DataType type = getBaseType(typeOid);
    return type.isObjectReference()
        || type.components().stream().anyMatch(this::hasObjectReferences);
  }

  /**
   * Whether a value of one type equals a value of the other exactly if it does after a cast. Other
   * comparisons can round, or depend on the session's time zone.
   */
  boolean areInterchangeable(long firstTypeOid, long secondTypeOid) {
    List<String> names =
        List.of(getBaseType(firstTypeOid).name(), getBaseType(secondTypeOid).name());
    return names.get(0).equals(names.get(1))
        || INTEGERS.containsAll(names)
        || TEXTS.containsAll(names);
  }

  private static KeyForm createCastForm(
      KeyEncoding encoding, DataType type, Set<String> directNames) {
    return new KeyForm(encoding, "(", ")::" + type.name(), directNames);
  }

  static KeyForm createIgnoredForm() {
    return new KeyForm(KeyEncoding.IGNORED, "nullif(num_nonnulls(", "), 0)", Set.of());
  }

  DataType getBaseType(long oid) {
    DataType type = Objects.requireNonNull(types.get(oid));
    return type.kind().equals("d") ? getBaseType(type.components().get(0)) : type;
  }

  private Stream<DataType> streamComponents(DataType type) {
    return type.components().stream().map(this::getBaseType);
  }

  private boolean holdsObjectIds(DataType type) {
    return type.kind().equals("e")
        || type.isObjectReference()
        || streamComponents(type).anyMatch(this::holdsObjectIds);
  }

  /** Whether equal values have the same text, under any collation. */
  private boolean hasUniqueText(DataType type) {
    if (!type.components().isEmpty()) {
      return streamComponents(type).allMatch(this::hasUniqueText);
    }
    return holdsObjectIds(type) || INTEGERS.contains(type.name()) || BYTEWISE.contains(type.name());
  }

  /**
   * Whether equal values of {@code type} have equal hashes.
   *
   * @param isDeterministic whether they are known to be compared under a deterministic collation
   */
  private boolean isHashable(DataType type, boolean isDeterministic) {
    // An array passes its collation on. The components of other types have their own.
    boolean isBytewise = type.isCollatable() ? isDeterministic : type.hasDeterministicComponents();
    return type.components().isEmpty()
        ? type.hasHashFunction()
            && (!type.isCollatable() || isBytewise || COLLATED_HASHES.contains(type.name()))
        : type.components().stream().allMatch(oid -> isHashableComponent(oid, isBytewise));
  }

  /** The server finds no hash function for a domain over a range or a multirange. */
  private boolean isHashableComponent(long typeOid, boolean isDeterministic) {
    DataType baseType = getBaseType(typeOid);
    boolean isRange = baseType.kind().equals("r") || baseType.kind().equals("m");
    return isHashable(baseType, isDeterministic) && (!isRange || baseType.oid() == typeOid);
  }

  private static Set<String> qualifyNames(String names) {
    return Stream.of(names.split(" ", -1))
        .map(name -> "pg_catalog." + name)
        .collect(Collectors.toUnmodifiableSet());
  }
}
