package io.lazyrep.core.codec;

import io.lazyrep.core.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.util.collection.ShortObjectHashMap;
import io.netty.util.collection.ShortObjectMap;
import java.util.IdentityHashMap;
import java.util.Objects;

/**
 * Encodes a member of a sealed interface as a 16-bit tag and its value. Without a {@link Tag}, the
 * tag is a hash of the simple name.
 */
final class SealedCodec implements Codec<Object> {
  private record Member(short tag, Codec<Object> codec) {}

  private final Class<?> type;
  private final IdentityHashMap<Class<?>, Member> membersByClass = new IdentityHashMap<>();
  private final ShortObjectMap<Member> membersByTag = new ShortObjectHashMap<>();

  SealedCodec(Class<?> type) {
    this.type = type;
    addMembers(type);
    long taggedCount =
        membersByClass.keySet().stream()
            .filter(member -> member.isAnnotationPresent(Tag.class))
            .count();
    if (taggedCount > 0 && taggedCount < membersByClass.size()) {
      throw new IllegalArgumentException("every member of " + type + " needs a @Tag, or none");
    }
  }

  private void addMembers(Class<?> parent) {
    for (Class<?> subtype : parent.getPermittedSubclasses()) {
      if (subtype.isInterface() && subtype.isSealed()) {
        addMembers(subtype);
      } else if (!membersByClass.containsKey(subtype)) {
        Member member = new Member(getTag(subtype), Codecs.getCodec(subtype));
        membersByClass.put(subtype, member);
        if (membersByTag.put(member.tag(), member) != null) {
          throw new IllegalArgumentException("the tag of " + subtype + " is taken");
        }
      }
    }
  }

  private static short getTag(Class<?> member) {
    Tag declared = member.getAnnotation(Tag.class);
    return (short) (declared == null ? Hashing.hash(0, member.getSimpleName()) : declared.value());
  }

  @Override
  public void write(ByteBuf output, Object value) {
    Member member = Objects.requireNonNull(membersByClass.get(value.getClass()));
    output.writeShort(member.tag());
    member.codec().write(output, value);
  }

  @Override
  public Object read(ByteBuf input) {
    short tag = input.readShort();
    Member member = membersByTag.get(tag);
    if (member == null) {
      throw new IllegalArgumentException("unknown tag " + tag + " for " + type.getSimpleName());
    }
    return member.codec().read(input);
  }
}
