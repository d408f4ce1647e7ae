package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.codec.Codec;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fragments of large writesets that are not yet complete. */
final class UploadTable {
  /** The fragments that have arrived, in order. */
  record Upload(long clientId, int totalBytes, List<Command.Fragment> fragments) {
    int getReceivedBytes() {
      if (fragments.isEmpty()) {
        return 0;
      }
      Command.Fragment last = fragments.get(fragments.size() - 1);
      return last.offset() + last.bytes().length;
    }
  }

  /** An upload starts only if it is the only one, or if all of them together stay below this. */
  private static final long MAX_TOTAL_BYTES = Writeset.MAX_BYTES;

  private static final Codec<Command.Certify> CODEC = Codec.of(Command.Certify.class);

  private final Map<TransactionId, Upload> uploads;

  UploadTable(Map<TransactionId, Upload> image) {
    uploads = copyUploads(image);
  }

  /** Returns false if there is no room for the upload, or if an earlier fragment is missing. */
  boolean addFragment(long clientId, Command.Fragment fragment) {
    Upload upload = uploads.get(fragment.id());
    if (upload == null) {
      long reservedBytes = uploads.values().stream().mapToLong(Upload::totalBytes).sum();
      if (fragment.offset() > 0
          || (reservedBytes > 0 && reservedBytes + fragment.totalBytes() > MAX_TOTAL_BYTES)) {
        return false;
      }
      upload = new Upload(clientId, fragment.totalBytes(), new ArrayList<>());
      uploads.put(fragment.id(), upload);
    }
    if (fragment.offset() == upload.getReceivedBytes()) {
      upload.fragments().add(fragment);
    }
    return fragment.offset() < upload.getReceivedBytes();
  }

  /** Removes and decodes the upload of {@code id}, or returns null if it is incomplete. */
  Command.@Nullable Certify pollComplete(TransactionId id) {
    Upload upload = uploads.get(id);
    if (upload == null || upload.getReceivedBytes() < upload.totalBytes()) {
      return null;
    }
    uploads.remove(id);
    return CODEC.read(
        Unpooled.wrappedBuffer(
            upload.fragments().stream().map(Command.Fragment::bytes).toArray(byte[][]::new)));
  }

  Map<TransactionId, Integer> getSizes() {
    Map<TransactionId, Integer> sizes = new LinkedHashMap<>();
    uploads.forEach((id, upload) -> sizes.put(id, upload.totalBytes()));
    return sizes;
  }

  boolean isEmpty() {
    return uploads.isEmpty();
  }

  void removeUpload(TransactionId id) {
    uploads.remove(id);
  }

  void revokeClient(long clientId) {
    uploads.values().removeIf(upload -> upload.clientId() == clientId);
  }

  List<Long> getClientIds() {
    return uploads.values().stream().map(Upload::clientId).toList();
  }

  Map<TransactionId, Upload> exportImage() {
    return copyUploads(uploads);
  }

  private static Map<TransactionId, Upload> copyUploads(Map<TransactionId, Upload> source) {
    Map<TransactionId, Upload> copy = new LinkedHashMap<>();
    source.forEach(
        (id, upload) ->
            copy.put(
                id,
                new Upload(
                    upload.clientId(), upload.totalBytes(), new ArrayList<>(upload.fragments()))));
    return copy;
  }
}
