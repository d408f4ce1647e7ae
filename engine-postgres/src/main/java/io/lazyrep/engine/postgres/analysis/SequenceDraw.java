package io.lazyrep.engine.postgres.analysis;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The draws from sequences in a statement that runs no code of a client.
 *
 * @param sequenceOid 0 for {@link Kind#IDENTITIES}
 */
public record SequenceDraw(Kind kind, long sequenceOid) {
  public enum Kind {
    /** An {@code INSERT} of at least one row, whose only draw is one call of {@code nextval}. */
    NEXTVAL,
    /** An {@code INSERT} of one row, whose only draw is the default of an identity column. */
    IDENTITY,
    /** Such an {@code INSERT} after the rewrite of {@link IdentityInsertion}. */
    PLANNED_IDENTITY,
    /** Any other statement with such a default. */
    IDENTITIES
  }

  /** The OID that sequences.sql gives its replacement of {@code nextval}. */
  static final long NEXTVAL_OID = 9574;

  // The tree escapes spaces and braces in names, so a name can imitate only the first pattern.
  private static final Pattern ANY_DRAW =
      Pattern.compile("NEXTVALUEEXPR|:funcid\\s+" + NEXTVAL_OID + "\\s");
  private static final Pattern NEXTVAL_CALL =
      Pattern.compile(
          "\\{FUNCEXPR\\s+:funcid\\s+"
              + NEXTVAL_OID
              + "\\s[^{}]*\\{CONST\\s[^{}\\[]*\\["
              + "\\s+(-?\\d+)".repeat(Integer.BYTES));
  private static final Pattern IDENTITY_DEFAULT =
      Pattern.compile("\\{NEXTVALUEEXPR\\s+:seqid\\s+(\\d+)");
  private static final Pattern ROW_SOURCE = Pattern.compile(":hasTargetSRFs\\s+true|:subquery\\s");
  private static final Pattern VALUES_LIST = Pattern.compile(":values_lists\\s");
  private static final Pattern INSERT_COMMAND = Pattern.compile(":commandType\\s+3\\s");

  /** Returns null unless the rewritten tree in {@code treeText} has one of the kinds. */
  static @Nullable SequenceDraw find(String treeText) {
    boolean drawsForRow =
        ANY_DRAW.matcher(treeText).results().count() == 1
            && INSERT_COMMAND.matcher(treeText).find()
            && !ROW_SOURCE.matcher(treeText).find();
    if (treeText.contains("{NEXTVALUEEXPR")) {
      Matcher identity = IDENTITY_DEFAULT.matcher(treeText);
      return drawsForRow && !VALUES_LIST.matcher(treeText).find() && identity.find()
          ? new SequenceDraw(Kind.IDENTITY, Long.parseLong(identity.group(1)))
          : new SequenceDraw(Kind.IDENTITIES, 0);
    }
    Matcher call = NEXTVAL_CALL.matcher(treeText);
    // The backend compares the OID with its argument, which may differ within one shape.
    return drawsForRow && call.find() ? new SequenceDraw(Kind.NEXTVAL, readOid(call)) : null;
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
