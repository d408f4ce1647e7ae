package io.lazyrep.engine.postgres.changes;

import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.engine.postgres.catalog.BinaryValues;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.replica.engine.ChangeReport;
import io.lazyrep.sql.SqlText;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/** Describes the changes of a writeset without the server, which may be unable to read them. */
public final class ChangeDescriber {
  private static final LocalDateTime EPOCH = LocalDateTime.of(2000, 1, 1, 0, 0);
  private static final int MAX_VALUE_BYTES = 1000;
  private static final int NEGATIVE_SIGN = 0x4000;

  private ChangeDescriber() {}

  public static void describeChanges(byte[] changes, ChangeReport report) {
    describeSteps(Changes.decode(changes).steps(), report);
  }

  public static void describeSteps(List<Step> steps, ChangeReport report) {
    for (Step step : steps) {
      if (step instanceof Step.Rows rows) {
        addRows(report, "DELETE", rows.table(), rows.deleted());
        addRows(report, "UPDATE", rows.table(), rows.updated());
        addRows(report, "INSERT", rows.table(), rows.inserted());
      } else if (step instanceof Step.Truncate truncate) {
        truncate.tables().forEach(table -> report.addDetail(() -> "TRUNCATE " + table));
      } else if (step instanceof Step.Large large) {
        if (large.record() instanceof LargeRecord.Commit commit) {
          describeChanges(commit.changes(), report);
        } else {
          report.addDetail(() -> "a record of a large transaction that commits no row");
        }
      } else if (step instanceof Step.Ddl ddl) {
        report.addDetail(ddl::sql);
      } else if (step instanceof Step.AgentStatement statement) {
        report.addDetail(() -> statement.sql().replaceAll("SCRAM-SHA-256\\$[^']*", "..."));
      }
    }
  }

  private static void addRows(
      ChangeReport report, String action, TableName table, List<byte[]> images) {
    images.forEach(image -> report.addRow(action, table.toString(), () -> formatImage(image)));
  }

  private static String formatImage(byte[] image) {
    if (!BinaryValues.isBinaryImage(image)) {
      return new String(image, StandardCharsets.UTF_8);
    }
    ByteBuffer buffer = ByteBuffer.wrap(image);
    RowImage row = RowImage.parseBinary(buffer);
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int field = 0; field < row.getFieldCount(); field++) {
      int offset = row.getOffset(field);
      int length = row.getLength(field);
      int typeOid = buffer.getInt(offset - 2 * Integer.BYTES);
      values.add(length < 0 ? "NULL" : formatValue(typeOid, image, offset, length));
    }
    return values.toString();
  }

  /** A value of an uncommon type, or one that may be invalid, is shown in its binary form. */
  private static String formatValue(int typeOid, byte[] image, int offset, int length) {
    ByteBuffer value = ByteBuffer.wrap(image, offset, length);
    int shownLength = Math.min(length, MAX_VALUE_BYTES);
    String suffix = shownLength < length ? "..." : "";
    String binaryForm =
        "\\x" + HexFormat.of().formatHex(image, offset, offset + shownLength) + suffix;
    if (!KnownValues.survivesRoundTrip(typeOid, image, offset, length)) {
      return binaryForm;
    }
    return switch (typeOid) {
      case KnownValues.BOOL -> Boolean.toString(value.get() != 0);
      case KnownValues.INT2 -> Short.toString(value.getShort());
      case KnownValues.INT4 -> Integer.toString(value.getInt());
      case KnownValues.INT8 -> Long.toString(value.getLong());
      case KnownValues.FLOAT4 -> Float.toString(value.getFloat());
      case KnownValues.FLOAT8 -> Double.toString(value.getDouble());
      case KnownValues.NUMERIC -> formatNumeric(value, binaryForm);
      case KnownValues.UUID -> new UUID(value.getLong(), value.getLong()).toString();
      case KnownValues.DATE -> EPOCH.toLocalDate().plusDays(value.getInt()).toString();
      case KnownValues.TIMESTAMP -> EPOCH.plus(value.getLong(), ChronoUnit.MICROS).toString();
      case KnownValues.TIMESTAMPTZ -> EPOCH.plus(value.getLong(), ChronoUnit.MICROS) + "Z";
      case KnownValues.JSONB -> quoteText(image, offset + 1, shownLength - 1) + suffix;
      case KnownValues.TEXT,
          KnownValues.VARCHAR,
          KnownValues.BPCHAR,
          KnownValues.NAME,
          KnownValues.ENUM ->
          quoteText(image, offset, shownLength) + suffix;
      default -> binaryForm;
    };
  }

  private static String quoteText(byte[] image, int offset, int length) {
    return SqlText.quoteLiteral(new String(image, offset, length, StandardCharsets.UTF_8));
  }

  /** The digits have base 10,000. NaN and the infinities have a sign of their own. */
  private static String formatNumeric(ByteBuffer value, String binaryForm) {
    int digitCount = value.getShort();
    int weight = value.getShort();
    int sign = value.getShort();
    int scale = value.getShort();
    if (sign != 0 && sign != NEGATIVE_SIGN) {
      return binaryForm;
    }
    BigDecimal number = BigDecimal.ZERO;
    for (int index = 0; index < digitCount; index++) {
      number = number.add(BigDecimal.valueOf(value.getShort(), 4 * (index - weight)));
    }
    return (sign == 0 ? "" : "-") + number.setScale(scale, RoundingMode.DOWN).toPlainString();
  }
}
