package io.lazyrep.dispatcher.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.fuzz.Mutator;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.FrontendMessages;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlScript;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ClientFuzzTest {
  private static final List<String> STATEMENTS =
      List.of(
          "BEGIN ISOLATION LEVEL READ COMMITTED , READ ONLY",
          "START TRANSACTION",
          "COMMIT AND CHAIN",
          "ROLLBACK",
          "SAVEPOINT a",
          "RELEASE SAVEPOINT a",
          "ROLLBACK TO a",
          "SET LOCAL lazyrep . tables = 'a,\"b\"'",
          "SET lazyrep . replica TO 'replica-1'",
          "SET statement_timeout = '1s'",
          "SET lock_timeout = 5",
          "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
          "RESET ALL",
          "SHOW lazyrep . last_replica",
          "DISCARD ALL",
          "DEALLOCATE PREPARE a",
          "UNLISTEN *",
          "SELECT lazyrep . transaction_id ( ) AS a",
          "SELECT lazyrep . transaction_status ( $1 :: text )",
          "SELECT lazyrep . transaction_status ( '1-2-3' )",
          "SELECT id , is_leader FROM lazyrep . nodes WHERE id = 'a'",
          "SELECT seats");

  private static final List<String> ENGINE_STATEMENTS =
      List.of(
          "LISTEN a",
          "COPY ( SELECT 1 ) FROM STDIN",
          "LOCK TABLE ONLY a . b , c IN SHARE MODE",
          "TRUNCATE a *",
          "ALTER TABLE IF EXISTS a ADD b int",
          "CREATE UNIQUE INDEX CONCURRENTLY a ON b ( c )",
          "DROP TABLE a , b",
          "WITH a AS ( DELETE FROM b ) SELECT 1",
          "EXPLAIN ( ANALYZE ) UPDATE a",
          "VACUUM a",
          "DECLARE a CURSOR WITH HOLD FOR SELECT 1",
          "CREATE OR REPLACE FUNCTION a ( ) BEGIN ATOMIC SELECT CASE END ; END",
          "PREPARE TRANSACTION 'a'");

  private static final List<String> FRAGMENTS =
      List.of(
          "'",
          "\"",
          "$$",
          "$a$",
          "$99999999999",
          "/*",
          "*/",
          "--",
          "\n",
          ";",
          "(",
          ")",
          ".",
          ",",
          "=",
          "-",
          "E'\\",
          "E'\\uD800'",
          "E'\\U7FFFFFFF'",
          "E'\\777\\x'",
          "U&'\\+FFFFFF'",
          "U&\"\\",
          "UESCAPE",
          "''",
          "\"\"",
          "'99999999999999999999d'",
          "1e999999999999",
          "'1e-400'",
          "'NaN'",
          "0x",
          "\u00e9",
          "\u00ff",
          "DEFAULT",
          "TO",
          "ALL");

  @Property(tries = 50_000)
  void parsesOrRefusesEveryStatement(@ForAll Random random) {
    String text = generateStatement(random.nextBoolean() ? STATEMENTS : ENGINE_STATEMENTS, random);
    for (String statement : SqlScript.split(text)) {
      Throwable failure = catchThrowable(() -> ParsedStatement.parse(Statement.of(statement)));
      if (failure != null) {
        assertThat(failure).as(statement).isInstanceOf(SqlErrorException.class);
      }
    }
  }

  @Property(tries = 300)
  void survivesAnyInputBeforeAuthentication(@ForAll Random random) {
    SimulatedCluster cluster = new SimulatedCluster();
    for (int count = 0; count < 20; count++) {
      TestClient client = new TestClient(cluster);
      byte[] startup =
          WireFormat.toBytes(
              buffer ->
                  FrontendMessages.writeStartup(
                      buffer,
                      Map.of(
                          "user",
                          SimulatedCluster.USER,
                          "options",
                          "-c statement_timeout=5s --lazyrep.tables=a\\ b")));
      byte[] response =
          WireFormat.toBytes(
              buffer -> {
                int lengthIndex = WireFormat.beginMessage(buffer, 'p');
                WireFormat.writeString(buffer, Scram.MECHANISM);
                buffer.writeInt(13).writeCharSequence("n,,n=,r=nonce", StandardCharsets.US_ASCII);
                WireFormat.endMessage(buffer, lengthIndex);
              });
      StringBuilder transcript = new StringBuilder();
      for (byte[] message : List.of(startup, response, response)) {
        client.write(
            buffer ->
                buffer.writeBytes(
                    random.nextBoolean() ? message : Mutator.mutateBytes(message, random)));
        transcript.append(client.receiveForMillis(5));
      }
      assertThat(transcript).doesNotContain("XX000", "Z:");
      client.connection.onDisconnect();
    }
  }

  @Property(tries = 300)
  void survivesAnySequenceOfMessages(@ForAll Random random) {
    SimulatedCluster cluster = new SimulatedCluster();
    TestClient client = cluster.connect();
    for (int count = 0; count < 300 && !client.isClosed; count++) {
      byte[] message = WireFormat.toBytes(buffer -> writeRandomMessage(buffer, random));
      byte[] body = Arrays.copyOfRange(message, 1 + Integer.BYTES, message.length);
      client.writeMessage(
          (char) message[0],
          buffer ->
              buffer.writeBytes(
                  random.nextInt(50) == 0 ? Mutator.mutateBytes(body, random) : body));
      assertThat(client.receiveForMillis(random.nextInt(3)))
          .as("%s", client.lastError)
          .doesNotContain("XX000");
    }
    client.connection.onDisconnect();
    assertThat(cluster.connect().query("SELECT seats")).isEqualTo("D:0 Z:I");
    assertThat(cluster.countOpenAttempts()).isZero();
  }

  private static void writeRandomMessage(ByteBuf buffer, Random random) {
    String name = random.nextInt(3) == 0 ? "a" : "";
    String text = generateStatement(STATEMENTS, random);
    switch (random.nextInt(10)) {
      case 0, 1 -> FrontendMessages.writeQuery(buffer, text);
      case 2, 3 -> FrontendMessages.writeParse(buffer, name, text, List.of());
      case 4, 5 ->
          FrontendMessages.writeBind(
              buffer,
              name,
              name,
              new BindArguments(
                      List.of(),
                      Collections.nCopies(random.nextInt(5) / 4, new byte[1]),
                      Collections.nCopies(random.nextInt(4), true))
                  .encode());
      case 6 -> FrontendMessages.writeDescribe(buffer, random.nextBoolean() ? 'S' : 'P', name);
      case 7 -> FrontendMessages.writeExecute(buffer, name, random.nextInt(2));
      default -> FrontendMessages.writeSync(buffer);
    }
  }

  /** Returns one of {@code templates}, in which some words are dropped, replaced or added. */
  private static String generateStatement(List<String> templates, Random random) {
    List<String> words =
        new ArrayList<>(List.of(templates.get(random.nextInt(templates.size())).split(" ", -1)));
    for (int count = random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(words.size());
      words.set(
          index,
          (random.nextBoolean() ? words.get(index) + " " : "")
              + Mutator.joinWords(FRAGMENTS, 2, random));
    }
    return String.join(
        " ",
        words.subList(0, random.nextInt(4) == 0 ? random.nextInt(words.size()) : words.size()));
  }
}
