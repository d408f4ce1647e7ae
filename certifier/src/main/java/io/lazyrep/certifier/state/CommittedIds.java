package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.writeset.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which transaction ids have committed, for status queries that the {@link ConflictWindow} no
 * longer covers. Each issuer numbers its ids consecutively, so one bit for each id suffices.
 */
final class CommittedIds {
  static final int IDS_PER_BLOCK = 4096;

  /** 33 million ids in 4 MB. */
  static final int MAX_BLOCKS = 8192;

  /**
   * The stored form.
   *
   * @param forgottenVersion the commits up to this version may be missing
   * @param blocks in the order of their last commits
   */
  record Image(long forgottenVersion, List<BlockImage> blocks) {}

  record BlockImage(BlockKey key, long lastVersion, long[] words) {}

  record BlockKey(long issuer, long index) {
    static BlockKey of(TransactionId id) {
      return new BlockKey(id.issuer(), Math.floorDiv(id.sequence(), IDS_PER_BLOCK));
    }
  }

  private static final class Block {
    long[] words;
    long lastVersion;

    /** Whether an image may refer to {@code words}, which must then be copied before a change. */
    boolean isShared = true;

    Block(long[] words, long lastVersion) {
      this.words = words;
      this.lastVersion = lastVersion;
    }
  }

  /** In the order of their last commits. */
  private final Map<BlockKey, Block> blocks = new LinkedHashMap<>();

  private long forgottenVersion;

  CommittedIds(Image image) {
    forgottenVersion = image.forgottenVersion();
    for (BlockImage block : image.blocks()) {
      blocks.put(block.key(), new Block(block.words(), block.lastVersion()));
    }
  }

  void recordCommit(TransactionId id, long version) {
    BlockKey key = BlockKey.of(id);
    Block block = blocks.remove(key);
    if (block == null) {
      block = new Block(new long[IDS_PER_BLOCK / Long.SIZE], version);
    }
    if (block.isShared) {
      block.words = block.words.clone();
      block.isShared = false;
    }
    block.words[getWordIndex(id)] |= 1L << id.sequence();
    block.lastVersion = version;
    blocks.put(key, block);
    if (blocks.size() > MAX_BLOCKS) {
      var oldest = blocks.values().iterator();
      forgottenVersion = oldest.next().lastVersion;
      oldest.remove();
    }
  }

  /**
   * Returns the outcome of an id that can no longer commit. The version of a commit is an upper
   * bound.
   */
  Verdict findVerdict(TransactionId id, Verdict.Aborted abort) {
    Block block = blocks.get(BlockKey.of(id));
    if (block != null && (block.words[getWordIndex(id)] & (1L << id.sequence())) != 0) {
      return new Verdict.Committed(block.lastVersion);
    }
    // An id commits after its origin.
    return id.originVersion() >= forgottenVersion ? abort : new Verdict.Expired();
  }

  /** Copies no bits, because it runs on the event loop. */
  Image exportImage() {
    List<BlockImage> images = new ArrayList<>(blocks.size());
    blocks.forEach(
        (key, block) -> {
          block.isShared = true;
          images.add(new BlockImage(key, block.lastVersion, block.words));
        });
    return new Image(forgottenVersion, images);
  }

  private static int getWordIndex(TransactionId id) {
    return Math.floorMod(id.sequence(), IDS_PER_BLOCK) / Long.SIZE;
  }
}
