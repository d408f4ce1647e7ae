package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.cluster.TransactionIds;
import io.lazyrep.dispatcher.statement.Command;
import io.lazyrep.dispatcher.statement.Identifiers;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.StatementCache;
import io.lazyrep.dispatcher.transaction.Transaction;
import io.lazyrep.pgwire.BackendMessages;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.StatementKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Turns Parse, Bind, Describe, Execute and Close messages into operations or local replies. */
final class ExtendedProtocol {
  private static final int MAX_PORTALS = 10_000;
  private static final int TEXT_OID = 25;
  private static final byte[] PARSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeParseComplete);
  private static final byte[] BIND_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeBindComplete);
  private static final byte[] CLOSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeCloseComplete);
  private static final byte[] NO_DATA = WireFormat.toBytes(BackendMessages::writeNoData);

  /**
   * A bound statement. {@code parameter} and {@code isResultBinary}, which tests a column index,
   * are known for commands only.
   */
  private record Portal(
      ParsedStatement statement, @Nullable String parameter, IntPredicate isResultBinary) {
    Portal(ParsedStatement statement) {
      this(statement, null, columnIndex -> false);
    }
  }

  /**
   * Stands for any portal that only the engine interprets, including a cursor of {@code DECLARE}.
   */
  private static final Portal ENGINE_PORTAL =
      new Portal(ParsedStatement.parse(Statement.of("FETCH")));

  private final StatementCache cache;
  private final Pipeline pipeline;
  private final PreparedStatements statements;
  private final StatementRunner runner;
  private final Map<String, Portal> portals = new HashMap<>();

  ExtendedProtocol(
      StatementCache cache,
      Pipeline pipeline,
      PreparedStatements statements,
      StatementRunner runner) {
    this.cache = cache;
    this.pipeline = pipeline;
    this.statements = statements;
    this.runner = runner;
  }

  void handleParse(ByteBuf body) {
    String name = readName(body);
    String text = WireFormat.readString(body);
    List<Integer> parameterTypes = new ArrayList<>();
    for (int count = body.readUnsignedShort(); count > 0; count--) {
      parameterTypes.add(body.readInt());
    }
    WireFormat.requireEnd(body);
    if (name.isEmpty()) {
      statements.replace(name, null);
    }

    ParsedStatement statement = cache.parse(new Statement(text, List.copyOf(parameterTypes)));
    runner.checkRunnable(statement);
    statements.add(name, statement);
    pipeline.addUndoAction(() -> statements.replace(name, null));
    if (statement.command() == null) {
      pipeline.forwardParse(statement);
    } else {
      pipeline.reply(PARSE_COMPLETE);
    }
  }

  void handleBind(ByteBuf body) {
    String name = readName(body);
    ParsedStatement statement = statements.get(readName(body));
    byte[] arguments = ByteBufUtil.getBytes(body);
    runner.checkRunnable(statement);
    if (portals.size() >= MAX_PORTALS) {
      throw new SqlErrorException(
          SqlError.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_PORTALS + " portals");
    }
    if (statement.command() == null) {
      portals.put(
          name,
          (statement.kind() == StatementKind.QUERY || statement.kind() == StatementKind.DML)
              ? ENGINE_PORTAL
              : new Portal(statement));
      pipeline.forward(new Operation.Bind(name, statement.statement(), arguments), statement);
    } else {
      portals.put(name, bindCommand(statement, BindArguments.decode(arguments)));
      pipeline.reply(BIND_COMPLETE);
    }
  }

  void handleDescribe(ByteBuf body) {
    boolean isStatement = readIsStatement(body);
    String name = readName(body);
    WireFormat.requireEnd(body);
    Portal portal = isStatement ? new Portal(statements.get(name)) : getPortal(name);
    ParsedStatement statement = portal.statement();
    runner.checkRunnable(statement);
    if (statement.command() == null) {
      pipeline.forward(
          isStatement
              ? new Operation.DescribeStatement(statement.statement())
              : new Operation.DescribePortal(name),
          null);
      return;
    }
    if (isStatement) {
      pipeline.reply(
          WireFormat.toBytes(
              buffer ->
                  BackendMessages.writeParameterDescription(buffer, getParameterTypes(statement))));
    }
    if (statement.command() instanceof Command.ReadStatus query) {
      pipeline.reply(StatusResult.encodeDescription(query, portal.isResultBinary()));
      return;
    }
    pipeline.reply(
        statement.command() instanceof Command.ReturnsValue query
            ? StatementRunner.describeResult(query, portal.isResultBinary().test(0))
            : NO_DATA);
  }

  void handleExecute(ByteBuf body) {
    String name = readName(body);
    int maxRows = body.readInt();
    WireFormat.requireEnd(body);
    Portal portal = getPortal(name);
    runner.checkRunnable(portal.statement());
    if (portal.statement().command() == null) {
      runner.runAtEngine(
          new Operation.Execute(name, Math.max(0, maxRows)), portal.statement(), false);
    } else if (portal.statement().command() instanceof Command.ReadStatus query) {
      runner.readStatus(query, portal.isResultBinary());
    } else {
      runner.runCommand(portal.statement(), portal.parameter());
    }
  }

  void handleClose(ByteBuf body) {
    boolean isStatement = readIsStatement(body);
    String name = readName(body);
    WireFormat.requireEnd(body);
    if (isStatement) {
      ParsedStatement closed = statements.replace(name, null);
      pipeline.addUndoAction(() -> statements.replace(name, closed));
      pipeline.reply(CLOSE_COMPLETE);
      return;
    }
    Portal closed = portals.remove(name);
    Transaction transaction = pipeline.getTransaction();
    boolean isAtEngine =
        closed == null ? transaction.hasStarted() : closed.statement().command() == null;
    pipeline.addUndoAction(() -> {});
    if (isAtEngine && !transaction.isFailed()) {
      pipeline.forward(new Operation.ClosePortal(name), null);
    } else {
      pipeline.reply(CLOSE_COMPLETE);
    }
  }

  void closePortals() {
    portals.clear();
  }

  private Portal getPortal(String name) {
    return portals.getOrDefault(name, ENGINE_PORTAL);
  }

  private static Portal bindCommand(ParsedStatement statement, BindArguments arguments) {
    int requiredCount = getParameterTypes(statement).size();
    if (arguments.values().size() != requiredCount) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION,
          "bind message supplies "
              + arguments.values().size()
              + " parameters, but prepared statement requires "
              + requiredCount);
    }
    byte[] value = requiredCount == 0 ? null : arguments.values().get(0);
    String parameter =
        value == null
            ? null
            : new String(
                value,
                0,
                Math.min(value.length, TransactionIds.MAX_TEXT_LENGTH + 1),
                StandardCharsets.ISO_8859_1);
    return new Portal(
        statement,
        parameter,
        new BindArguments(List.of(), List.of(), arguments.resultFormats())::isResultBinary);
  }

  private static List<Integer> getParameterTypes(ParsedStatement statement) {
    List<Integer> declared = statement.statement().parameterTypes();
    if (declared.isEmpty()) {
      return statement.command() instanceof Command.GetTransactionStatus query && query.id() == null
          ? List.of(TEXT_OID)
          : declared;
    }
    return declared.stream().map(type -> type == 0 ? TEXT_OID : type).toList();
  }

  private static boolean readIsStatement(ByteBuf body) {
    byte target = body.readByte();
    if (target != 'S' && target != 'P') {
      throw new SqlErrorException(SqlError.PROTOCOL_VIOLATION, "invalid message subtype " + target);
    }
    return target == 'S';
  }

  private static String readName(ByteBuf body) {
    return Identifiers.truncate(WireFormat.readString(body));
  }
}
