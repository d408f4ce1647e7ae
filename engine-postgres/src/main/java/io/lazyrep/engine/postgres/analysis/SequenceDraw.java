package io.lazyrep.engine.postgres.analysis;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The only expression of an {@code INSERT} that draws from a sequence.
 *
 * @param isIdentity whether it is the default of an identity column in every row; otherwise it is a
 *     call of {@code nextval}
 * @param hasRow whether the statement inserts or skips at least one row, unless it fails
 */
public record SequenceDraw(long sequenceOid, boolean isIdentity, boolean hasRow) {
  /** The OID that sequences.sql gives its replacement of {@code nextval}. */
  static final long NEXTVAL_OID = 9574;

  // The tree escapes spaces and braces in names, so a name can imitate only the first pattern.
  private static final Pattern ANY_DRAW =
      Pattern.compile("NEXTVALUEEXPR|:funcid\\s+" + NEXTVAL_OID + "\\s");
  private static final Pattern IDENTITY_DEFAULT =
      Pattern.compile("\\{TARGETENTRY\\s+:expr\\s+\\{NEXTVALUEEXPR\\s+:seqid\\s+(\\d+)");
  private static final Pattern NEXTVAL_CALL =
      Pattern.compile(
          "\\{FUNCEXPR\\s+:funcid\\s+"
              + NEXTVAL_OID
              + "\\s[^{}]*\\{CONST\\s[^{}\\[]*\\["
              + "\\s+(-?\\d+)".repeat(Integer.BYTES));
  private static final Pattern ROW_SOURCE = Pattern.compile(":hasTargetSRFs\\s+true|:subquery\\s");

  /** Returns null unless the rewritten tree in {@code treeText} has exactly one draw. */
  static @Nullable SequenceDraw find(String treeText) {
    if (ANY_DRAW.matcher(treeText).results().count() != 1) {
      return null;
    }
    boolean hasRow = !ROW_SOURCE.matcher(treeText).find();
    Matcher identity = IDENTITY_DEFAULT.matcher(treeText);
    if (identity.find()) {
      return new SequenceDraw(Long.parseLong(identity.group(1)), true, hasRow);
    }
    Matcher call = NEXTVAL_CALL.matcher(treeText);
    // The backend compares the OID with its argument, which may differ within one shape.
    return call.find() ? new SequenceDraw(readOid(call), false, hasRow) : null;
  }

  /** Returns the constant argument of each call of {@code nextval} in {@code treeText}. */
  static List<Long> listNextvalOids(String treeText) {
    return NEXTVAL_CALL.matcher(treeText).results().map(SequenceDraw::readOid).toList();
  }

  private static long readOid(MatchResult call) {
    long oid = 0;
    for (int group = Integer.BYTES; group > 0; group--) {
      oid = oid << Byte.SIZE | (Long.parseLong(call.group(group)) & 0xff);
    }
    return oid;
  }
}
