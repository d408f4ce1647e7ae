package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.dispatcher.barrier.TransactionIds;
import io.lazyrep.dispatcher.session.PortalTable.Portal;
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

/** Turns Parse, Bind, Describe, Execute and Close messages into operations or local replies. */
final class ExtendedProtocol {
  private static final int TEXT_OID = 25;
  private static final byte[] PARSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeParseComplete);
  private static final byte[] BIND_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeBindComplete);
  private static final byte[] CLOSE_COMPLETE =
      WireFormat.toBytes(BackendMessages::writeCloseComplete);
  private static final byte[] NO_DATA = WireFormat.toBytes(BackendMessages::writeNoData);

  private final StatementCache cache;
  private final Pipeline pipeline;
  private final PreparedStatements statements;
  private final StatementRunner runner;
  private final SessionMonitor monitor;
  private final StatementRecorder recorder;
  private final PortalTable portals;

  /** The name of the latest Parse in the current batch, by the hash of its statement. */
  private final Map<Integer, String> batchParseNames = new HashMap<>();

  /** See {@link PreparedStatement#needsParseResult}. */
  private long contextChangeCount;

  ExtendedProtocol(
      StatementCache cache,
      Pipeline pipeline,
      PreparedStatements statements,
      PortalTable portals,
      StatementRunner runner,
      SessionMonitor monitor,
      StatementRecorder recorder) {
    this.recorder = recorder;
    this.monitor = monitor;
    this.cache = cache;
    this.pipeline = pipeline;
    this.statements = statements;
    this.portals = portals;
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

    monitor.onQuery(text);
    ParsedStatement statement = cache.parse(new Statement(text, List.copyOf(parameterTypes)));
    runner.checkRunnable(statement);
    PreparedStatement prepared = new PreparedStatement(statement, contextChangeCount);
    statements.add(name, prepared);
    recordParse(name, statement.statement());
    pipeline.getUndoLog().addParse(() -> statements.replace(name, null), prepared::onParsed);
    if (statement.command() == null) {
      pipeline.forwardParse(statement);
    } else {
      pipeline.reply(PARSE_COMPLETE);
    }
  }

  private void recordParse(String name, Statement statement) {
    if (pipeline.isBatchEmpty()) {
      batchParseNames.clear();
    }
    String previousName = batchParseNames.put(statement.hashCode(), name);
    PreparedStatement previous =
        previousName == null || previousName.equals(name) ? null : statements.find(previousName);
    if (previous != null) {
      previous.markParsedAgain();
    }
  }

  void handleBind(ByteBuf body) {
    String name = readName(body);
    PreparedStatement prepared = statements.get(readName(body));
    byte[] arguments = ByteBufUtil.getBytes(body);
    if (prepared.needsParseResult(contextChangeCount)) {
      pipeline.runBatch(() -> checkAndBindPortal(name, prepared, arguments));
    } else {
      checkAndBindPortal(name, prepared, arguments);
    }
  }

  private void checkAndBindPortal(String name, PreparedStatement prepared, byte[] arguments) {
    ParsedStatement statement = prepared.getStatement(cache);
    runner.logClusteredIndex(statement, () -> bindPortal(name, prepared, statement, arguments));
  }

  private void bindPortal(
      String name, PreparedStatement prepared, ParsedStatement statement, byte[] arguments) {
    monitor.onQuery(statement.statement().text());
    prepared.recordBind();
    Portal portal = new Portal(statement, prepared.mayChangeContext());
    portal.call = recorder.createCall(statement);
    if (portal.isCommand()) {
      bindCommand(portal, BindArguments.decode(arguments));
    }
    if (statement.kind() == StatementKind.EMPTY) {
      runner.checkNotFailed();
    }
    runner.checkRunnable(statement);
    // All later code, here and on the replica, relies on it.
    BindArguments.checkStructure(arguments);
    pipeline.checkRowAddresses(statement, arguments);
    Portal replaced = portals.add(name, portal);
    pipeline.getUndoLog().addBind(() -> portals.replace(name, replaced));
    if (portal.isCommand()) {
      pipeline.reply(BIND_COMPLETE);
    } else {
      pipeline.forward(new Operation.Bind(name, statement.statement(), arguments), statement);
    }
  }

  void handleDescribe(ByteBuf body) {
    boolean isStatement = readIsStatement(body);
    String name = readName(body);
    WireFormat.requireEnd(body);
    if (isStatement) {
      PreparedStatement prepared = statements.get(name);
      if (prepared.needsParseResult(contextChangeCount)) {
        pipeline.runBatch(() -> describeStatement(prepared.getStatement(cache)));
      } else {
        describeStatement(prepared.getStatement(cache));
      }
      return;
    }
    Portal portal = portals.get(name);
    if (portal.isCommand()) {
      pipeline.reply(describeCommand(portal.statement, portal.isResultBinary));
    } else {
      runner.checkNotFailed();
      pipeline.forward(new Operation.DescribePortal(name), null);
    }
  }

  private void describeStatement(ParsedStatement statement) {
    if (statement.command() == null) {
      runner.checkNotFailed();
      pipeline.forward(new Operation.DescribeStatement(statement.statement()), null);
      return;
    }
    byte[] description = describeCommand(statement, columnIndex -> false);
    pipeline.reply(
        WireFormat.toBytes(
            buffer -> {
              BackendMessages.writeParameterDescription(buffer, getParameterTypes(statement));
              buffer.writeBytes(description);
            }));
  }

  /** A failed transaction can still describe a command that returns no rows. */
  private byte[] describeCommand(ParsedStatement statement, IntPredicate isResultBinary) {
    if (statement.command() instanceof Command.ReadStatus query) {
      runner.checkNotFailed();
      return StatusResult.encodeDescription(query, isResultBinary);
    } else if (statement.command() instanceof Command.ReturnsValue query) {
      runner.checkNotFailed();
      return StatementRunner.describeResult(query, isResultBinary.test(0));
    }
    return NO_DATA;
  }

  void handleExecute(ByteBuf body) {
    String name = readName(body);
    int maxRows = body.readInt();
    WireFormat.requireEnd(body);
    Portal portal = portals.get(name);
    if (portal.isAborted && portal.statement.kind() != StatementKind.EMPTY) {
      runner.checkNotFailed();
    }
    monitor.onExecute();
    runner.checkRunnable(portal.statement);
    recorder.onExecute(portal.call);
    if (!portal.isCommand()) {
      contextChangeCount += portal.mayChangeContext ? 1 : 0;
      runner.runAtEngine(
          new Operation.Execute(name, Math.max(0, maxRows)), portal.statement, false);
    } else if (portals.survivesError(portal)) {
      // If an earlier operation fails, the portal must remain ready.
      pipeline.runBatch(() -> executeCommand(name, portal));
    } else {
      executeCommand(name, portal);
    }
  }

  private void executeCommand(String name, Portal portal) {
    Command command = portal.statement.command();
    boolean hasRun = portal.hasRun;
    portal.hasRun = true;
    if (!hasRun && command instanceof Command.ReadStatus query) {
      runner.readStatus(query, portal.isResultBinary);
    } else if (!hasRun || command instanceof Command.Empty) {
      runner.runCommand(portal.statement, portal.parameter);
    } else if (command instanceof Command.ReturnsValue || command instanceof Command.ReadStatus) {
      pipeline.reply(
          StatementRunner.encodeTag(command instanceof Command.Show ? "SHOW" : "SELECT 0"));
    } else {
      throw new SqlErrorException("55000", "portal " + Identifiers.quote(name) + " cannot be run");
    }
  }

  void handleClose(ByteBuf body) {
    boolean isStatement = readIsStatement(body);
    String name = readName(body);
    WireFormat.requireEnd(body);
    if (isStatement) {
      PreparedStatement closed = statements.replace(name, null);
      pipeline.getUndoLog().addClose(() -> statements.replace(name, closed));
      pipeline.reply(CLOSE_COMPLETE);
      return;
    }
    Portal closed = portals.replace(name, null);
    pipeline.getUndoLog().addClose(() -> portals.replace(name, closed));
    Transaction transaction = pipeline.getTransaction();
    boolean isAtEngine =
        closed == null ? transaction.hasStarted() : !closed.isCommand() && !closed.isAborted;
    if (isAtEngine && (!transaction.isFailed() || transaction.canRecover())) {
      pipeline.forward(new Operation.ClosePortal(name), null);
    } else {
      pipeline.reply(CLOSE_COMPLETE);
    }
  }

  private static void bindCommand(Portal portal, BindArguments arguments) {
    int requiredCount = getParameterTypes(portal.statement).size();
    if (arguments.values().size() != requiredCount) {
      throw new SqlErrorException(
          SqlError.PROTOCOL_VIOLATION,
          "bind message supplies "
              + arguments.values().size()
              + " parameters, but prepared statement requires "
              + requiredCount);
    }
    byte[] value = requiredCount == 0 ? null : arguments.values().get(0);
    portal.parameter =
        value == null
            ? null
            : new String(
                value,
                0,
                Math.min(value.length, TransactionIds.MAX_TEXT_LENGTH + 1),
                StandardCharsets.ISO_8859_1);
    portal.isResultBinary =
        new BindArguments(List.of(), List.of(), arguments.resultFormats())::isResultBinary;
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
