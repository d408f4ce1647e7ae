package io.lazyrep.dispatcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lazyrep.pgwire.FrontendMessages;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;

/** The peer of an embedded channel has no loopback address. */
class TlsNegotiatorTest {
  @Test
  void refusesAPlaintextStartup() throws Exception {
    EmbeddedChannel channel = createChannel(true);
    channel.writeInbound(createRequest(FrontendMessages.PROTOCOL_VERSION_3));
    assertThat(readReply(channel)).contains("28000", "requires TLS");
    assertThat(channel.isOpen()).isFalse();
    assertThat(channel.inboundMessages()).isEmpty();
  }

  @Test
  void passesOnAPlaintextStartupIfTlsIsOptional() throws Exception {
    assertPassesOn(createChannel(false), FrontendMessages.PROTOCOL_VERSION_3);
  }

  @Test
  void passesOnACancelRequest() throws Exception {
    assertPassesOn(createChannel(true), FrontendMessages.CANCEL_REQUEST_CODE);
  }

  @Test
  void startsTlsAfterRefusingGss() throws Exception {
    EmbeddedChannel channel = createChannel(true);
    channel.writeInbound(createRequest(FrontendMessages.GSS_REQUEST_CODE));
    assertThat(readReply(channel)).isEqualTo("N");
    channel.writeInbound(createRequest(FrontendMessages.SSL_REQUEST_CODE));
    assertThat(readReply(channel)).isEqualTo("S");
    assertThat(channel.pipeline().first()).isInstanceOf(SslHandler.class);
  }

  @Test
  void rejectsPlaintextThatFollowsTheTlsRequest() throws Exception {
    EmbeddedChannel channel = createChannel(true);
    ByteBuf bytes =
        Unpooled.wrappedBuffer(
            createRequest(FrontendMessages.SSL_REQUEST_CODE),
            createRequest(FrontendMessages.PROTOCOL_VERSION_3));
    assertThatThrownBy(() -> channel.writeInbound(bytes))
        .hasMessageContaining("not an SSL/TLS record");
    assertThat(channel.inboundMessages()).isEmpty();
  }

  private static void assertPassesOn(EmbeddedChannel channel, int code) {
    channel.writeInbound(createRequest(code));
    assertThat(channel.<ByteBuf>readInbound()).isEqualTo(createRequest(code));
  }

  private static EmbeddedChannel createChannel(boolean isRequired) throws Exception {
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(null, null);
    return new EmbeddedChannel(
        new TlsNegotiator(SslContextBuilder.forServer(keys).build(), isRequired));
  }

  private static ByteBuf createRequest(int code) {
    return Unpooled.buffer().writeInt(8).writeInt(code);
  }

  private static String readReply(EmbeddedChannel channel) {
    return channel.<ByteBuf>readOutbound().toString(StandardCharsets.ISO_8859_1);
  }
}
