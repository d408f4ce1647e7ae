package io.lazyrep.engine.postgres.session;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.ParseResult;
import io.lazyrep.core.execution.Signature;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parameter and result types of a statement, from a backend's reply to Describe. */
public final class StatementDescription {
  private static final int ANY_USER_TYPE = -1;
  private static final int COLUMN_ORIGIN_BYTES = Integer.BYTES + Short.BYTES;

  private final List<Integer> parameterTypes = new ArrayList<>();
  private final List<Integer> userTypeIds = new ArrayList<>(0);
  private long typeHash;

  /** Adds a reply. Returns whether it is the last one. */
  public boolean addReply(byte type, ByteBuf message) {
    ByteBuf body = message.slice().skipBytes(WireFormat.HEADER_BYTES);
    if (type == 't') {
      for (int count = body.readUnsignedShort(); count > 0; count--) {
        int typeId = body.readInt();
        parameterTypes.add(typeId);
        addType(typeId);
      }
      return false;
    }
    for (int count = type == 'T' ? body.readUnsignedShort() : 0; count > 0; count--) {
      // The other bytes of a name depend on the client encoding.
      for (byte code = body.readByte(); code != 0; code = body.readByte()) {
        typeHash = code > 0 ? Hashing.combine(typeHash, code) : typeHash;
      }
      addType(body.skipBytes(COLUMN_ORIGIN_BYTES).readInt());
      typeHash = Hashing.combine(typeHash, body.skipBytes(Short.BYTES).readInt());
      body.skipBytes(Short.BYTES);
    }
    // Built-in parameter types are declared from now on, so they need no check.
    typeHash = type == 'n' && userTypeIds.isEmpty() ? Signature.UNCHECKED : typeHash | 1;
    return true;
  }

  public ParseResult createResult(
      List<Integer> declaredTypes, UserTypes userTypes, @Nullable String literalSettings) {
    List<Integer> fixedTypes = new ArrayList<>(parameterTypes);
    for (int index = 0; index < fixedTypes.size(); index++) {
      if (UserTypes.isUserType(fixedTypes.get(index))) {
        fixedTypes.set(index, index < declaredTypes.size() ? declaredTypes.get(index) : 0);
      }
    }
    return new ParseResult(
        fixedTypes,
        new Signature(
            typeHash, userTypeIds.stream().map(userTypes::describeType).toList(), literalSettings));
  }

  public boolean matches(Signature expected, UserTypes userTypes) {
    if (typeHash != expected.typeHash()) {
      return false;
    }
    for (int index = 0; index < userTypeIds.size(); index++) {
      if (!userTypes.isSameType(expected.userTypes().get(index), userTypeIds.get(index))) {
        return false;
      }
    }
    return true;
  }

  private void addType(int typeId) {
    boolean isUserType = UserTypes.isUserType(typeId);
    if (isUserType) {
      userTypeIds.add(typeId);
    }
    typeHash = Hashing.combine(typeHash, isUserType ? ANY_USER_TYPE : typeId);
  }
}
