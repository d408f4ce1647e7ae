package io.lazyrep.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.core.config.Role;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  sealed interface Shape {
    record Point() implements Shape {}

    record Polygon(
        String name,
        long[] coordinates,
        @Nullable Integer color,
        byte @Nullable [] texture,
        Map<String, List<Role>> owners)
        implements Shape {}
  }

  sealed interface Tagged {
    @Tag(0xbeef)
    record Renamed() implements Tagged {}
  }

  sealed interface PartlyTagged {
    @Tag(1)
    record Old() implements PartlyTagged {}

    record Added() implements PartlyTagged {}
  }

  private static final Codec<Shape> CODEC = Codec.of(Shape.class);

  @Property
  void decodesWhatItEncoded(
      @ForAll long[] coordinates, @ForAll byte[] texture, @ForAll boolean hasNulls) {
    Shape shape =
        new Shape.Polygon(
            "é🎫".repeat(texture.length),
            coordinates,
            hasNulls ? null : 7,
            hasNulls ? null : texture,
            Map.of("a", List.of(Role.REPLICA)));
    assertThat(CODEC.decode(CODEC.encode(shape))).usingRecursiveComparison().isEqualTo(shape);
  }

  @Test
  void encodesTheDeclaredTagInsteadOfTheName() {
    assertThat(Codec.of(Tagged.class).encode(new Tagged.Renamed())).asHexString().isEqualTo("BEEF");
  }

  @Test
  void requiresATagOnEveryMemberOfATaggedInterface() {
    assertThatThrownBy(() -> Codec.of(PartlyTagged.class)).hasMessageContaining("needs a @Tag");
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes =
        CODEC.encode(new Shape.Polygon("name", new long[] {1, 2}, 3, new byte[300], Map.of()));
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> CODEC.decode(prefix))
          .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
    }
  }

  @Test
  void rejectsACountBeyondTheInputBeforeAllocating() {
    assertThatThrownBy(() -> Codec.of(long[].class).decode(HexFormat.of().parseHex("ff7fffffff")))
        .hasMessageContaining("exceeds the remaining 0 bytes");
  }

  @Test
  void keepsTheIterationOrderOfMaps() {
    Map<String, List<Role>> owners = new LinkedHashMap<>();
    List.of("z", "a", "m").forEach(key -> owners.put(key, List.of()));
    Shape decoded =
        CODEC.decode(CODEC.encode(new Shape.Polygon("", new long[0], null, null, owners)));
    assertThat(((Shape.Polygon) decoded).owners().keySet()).containsExactly("z", "a", "m");
  }
}
