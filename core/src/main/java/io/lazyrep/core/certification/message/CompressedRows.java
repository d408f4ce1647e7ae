package io.lazyrep.core.certification.message;

import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.List;

/** The rows of some writesets for a barrier, in the zlib format. */
public record CompressedRows(byte[] data) {
  /** Twice the row images of one barrier, which leaves room for their versions and lengths. */
  private static final int MAX_BYTES = 2 << 20;

  private static final Codec<RowList> CODEC = Codec.of(RowList.class);

  /** The encoded form before compression. */
  public record RowList(List<ScopeChanges.Rows> rows) {}

  public static CompressedRows compress(List<ScopeChanges.Rows> rows) {
    return new CompressedRows(Zlib.compress(CODEC.encode(new RowList(rows))));
  }

  /** Throws if {@code data} is corrupt, or expands beyond {@link #MAX_BYTES}. */
  public List<ScopeChanges.Rows> decompress() {
    return CODEC.decode(Zlib.decompress(data, MAX_BYTES)).rows();
  }
}
