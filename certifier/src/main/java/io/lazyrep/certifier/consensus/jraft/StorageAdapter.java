package io.lazyrep.certifier.consensus.jraft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.lazyrep.certifier.consensus.restart.EntryId;
import io.lazyrep.certifier.consensus.storage.NodeStorage;
import io.lazyrep.certifier.consensus.storage.StoredEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents a {@link NodeStorage} as JRaft's log and meta storage. JRaft ignores some storage
 * errors, so each one is also reported to {@code onFailure}, which must silence the node.
 */
final class StorageAdapter extends DefaultJRaftServiceFactory {
  private static final byte[] NO_DATA = new byte[0];

  private interface StorageChange {
    void apply() throws IOException;
  }

  private final NodeStorage storage;
  private final List<PeerId> members;
  private final Consumer<Throwable> onFailure;

  /** Membership never changes, so every configuration entry lists {@code members}. */
  StorageAdapter(NodeStorage storage, List<PeerId> members, Consumer<Throwable> onFailure) {
    this.storage = storage;
    this.members = members;
    this.onFailure = onFailure;
  }

  /** Returns the bytes of {@code buffer}, which wraps a whole array. */
  static byte[] getArray(@Nullable ByteBuffer buffer) {
    if (buffer == null || !buffer.hasRemaining()) {
      return NO_DATA;
    }
    @SuppressWarnings("ByteBufferBackingArray")
    byte[] array = buffer.array();
    if (array.length != buffer.remaining()) {
      throw new IllegalStateException(buffer + " wraps a part of " + array.length + " bytes");
    }
    return array;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new Log();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new Meta();
  }

  private boolean tryChange(StorageChange change) {
    try {
      change.apply();
      return true;
    } catch (IOException exception) {
      onFailure.accept(exception);
      return false;
    }
  }

  private final class Log implements LogStorage {
    @Override
    public boolean init(LogStorageOptions options) {
      // JRaft needs some configuration at or before each entry. The first entry of a log is one,
      // and a snapshot brings its own.
      LogEntry first = getEntry(1);
      if (first != null) {
        options
            .getConfigurationManager()
            .add(
                new ConfigurationEntry(
                    first.getId(), new Configuration(members), new Configuration()));
      }
      return true;
    }

    @Override
    public long getFirstLogIndex() {
      return storage.getFirstIndex();
    }

    @Override
    public long getLastLogIndex() {
      return storage.getLastIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      StoredEntry stored;
      try {
        stored = storage.readEntry(index);
      } catch (IOException exception) {
        onFailure.accept(exception);
        return null;
      }
      if (stored == null) {
        return null;
      }
      LogEntry entry = new LogEntry(EntryType.forNumber(stored.type()));
      entry.setId(new LogId(index, stored.id().term()));
      entry.setData(ByteBuffer.wrap(stored.data()));
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        entry.setPeers(members);
      }
      return entry;
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
      LogEntry entry = getEntry(index);
      return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      List<StoredEntry> stored = new ArrayList<>(entries.size());
      for (LogEntry entry : entries) {
        EntryId id = new EntryId(entry.getId().getTerm(), entry.getId().getIndex());
        stored.add(new StoredEntry(id, entry.getType().getNumber(), getArray(entry.getData())));
      }
      return stored.isEmpty() || tryChange(() -> storage.append(stored)) ? stored.size() : 0;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
      return tryChange(() -> storage.truncatePrefix(firstIndexKept));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
      return tryChange(() -> storage.truncateSuffix(lastIndexKept));
    }

    @Override
    public boolean reset(long nextLogIndex) {
      return tryChange(() -> storage.reset(nextLogIndex));
    }

    @Override
    public void shutdown() {}
  }

  private final class Meta implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public long getTerm() {
      return storage.getVoter().term();
    }

    @Override
    public PeerId getVotedFor() {
      return PeerIds.toPeerId(storage.getVoter().votedFor());
    }

    @Override
    public boolean setTerm(long term) {
      return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId peerId) {
      return setTermAndVotedFor(getTerm(), peerId);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId peerId) {
      return tryChange(
          () -> storage.updateVoter(voter -> voter.withVote(term, PeerIds.toNodeId(peerId))));
    }

    @Override
    public void shutdown() {}
  }
}
