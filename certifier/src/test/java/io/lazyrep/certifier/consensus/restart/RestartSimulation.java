package io.lazyrep.certifier.consensus.restart;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Runs {@link ModelNode}s under a seeded schedule of lost, delayed, duplicated and reordered
 * messages, crashes, power losses, and old or empty disks on at most f nodes. Each seed draws its
 * own fault rates. It checks Raft's safety properties and the read barrier throughout, and progress
 * once the faults stop.
 */
final class RestartSimulation {
  private static final int FAULT_STEP_COUNT = 1000;

  /** Overlapping rebuilds soon lose entries, after which nothing more could be checked. */
  private static final int FIRST_WIPE_STEP = 800;

  private static final int MAX_RECOVERY_STEP_COUNT = 10_000;

  private record Message(String senderId, String receiverId, int dueStep, Runnable delivery) {}

  private record DiskImage(VoterState voter, List<Long> log, Generations generations) {
    static final DiskImage EMPTY =
        new DiskImage(VoterState.FORMATTED.withLostData(), List.of(), Generations.NONE);

    DiskImage(ModelNode.Machine machine) {
      this(machine.voter, machine.log, machine.generations);
    }

    void restoreTo(ModelNode.Machine machine) {
      machine.voter = voter;
      machine.log = log;
      machine.generations = generations;
    }
  }

  private final SplittableRandom random;
  private final RuleDefect defect;
  private final Map<String, Integer> eventCounts;
  private final List<String> ids;
  private final Map<String, ModelNode.Machine> machines = new HashMap<>();
  private final Map<String, ModelNode.Machine> formerMachines = new HashMap<>();
  private final Map<String, ModelNode> nodes = new HashMap<>();
  private final Map<String, List<DiskImage>> diskImages = new HashMap<>();
  private final Set<String> badDiskIds = new HashSet<>();
  private final List<Message> messages = new ArrayList<>();
  private final Set<String> blockedLinks = new HashSet<>();
  private final NavigableMap<Long, List<Long>> logsAtElection = new TreeMap<>();
  private List<Long> committedLog = List.of();
  private int step;
  private boolean hasFaults = true;
  private boolean hasOverlappingRebuilds;
  private boolean hasMoves;

  private final int crashPercent;
  private final int electionPercent;
  private final int syncPercent;
  private final int delayPercent;
  private final int blockPercent;
  private final int deliveryPercent;
  private final int maxDelaySteps;

  RestartSimulation(long seed, int nodeCount, RuleDefect defect, Map<String, Integer> eventCounts) {
    this.random = new SplittableRandom(seed);
    this.defect = defect;
    this.eventCounts = eventCounts;
    this.ids = IntStream.range(0, nodeCount).mapToObj(String::valueOf).toList();
    this.crashPercent = pickElement(List.of(3, 10, 30));
    this.electionPercent = pickElement(List.of(5, 20, 60));
    this.syncPercent = pickElement(List.of(2, 50));
    this.delayPercent = pickElement(List.of(10, 30, 50));
    this.blockPercent = pickElement(List.of(0, 15, 30));
    this.deliveryPercent = pickElement(List.of(93, 99));
    this.maxDelaySteps = pickElement(List.of(10, 30, 100));
  }

  /**
   * Empties the disk of any node while fewer than f others are empty and without a floor, so that
   * more than f nodes rebuild at once. The faults end with a power loss of all machines. Safety
   * must hold throughout, and progress unless more than f nodes have lost entries that no log
   * holds.
   */
  void runWithOverlappingRebuilds() {
    hasOverlappingRebuilds = true;
    run();
  }

  /**
   * Adds the {@link GenerationRule}, and moves each node between two machines, each with a disk and
   * a record. The node takes its disk along, or finds the one that it left there.
   */
  RestartSimulation withMoves() {
    hasMoves = true;
    return this;
  }

  boolean hasMoves() {
    return hasMoves;
  }

  void run() {
    for (String id : ids) {
      machines.put(id, new ModelNode.Machine());
      formerMachines.put(id, new ModelNode.Machine());
      diskImages.put(id, new ArrayList<>());
      nodes.put(id, new ModelNode(this, id, machines.get(id), defect));
    }
    while (step < FAULT_STEP_COUNT) {
      runStep();
    }
    hasFaults = false;
    blockedLinks.clear();
    int committedCount = committedLog.size();
    if (hasOverlappingRebuilds && !cutAllPower()) {
      while (step < 2 * FAULT_STEP_COUNT) {
        runStep();
      }
      return;
    }
    while (committedLog.size() == committedCount
        || !nodes.values().stream().allMatch(ModelNode::hasCaughtUp)) {
      check(step < MAX_RECOVERY_STEP_COUNT, "no progress after the faults stopped");
      runStep();
    }
  }

  SplittableRandom getRandom() {
    return random;
  }

  int getNodeCount() {
    return ids.size();
  }

  List<String> getPeerIds(String id) {
    return ids.stream().filter(other -> !other.equals(id)).toList();
  }

  boolean isMajority(int count) {
    return count > ids.size() / 2;
  }

  void countEvent(String name, boolean hasHappened) {
    if (hasHappened) {
      eventCounts.merge(name, 1, Integer::sum);
    }
  }

  void broadcast(ModelNode sender, Consumer<ModelNode> handler) {
    getPeerIds(sender.getId()).forEach(peerId -> sendRequest(sender, peerId, handler));
  }

  /** A request reaches whichever incarnation runs when it arrives. */
  void sendRequest(ModelNode sender, String receiverId, Consumer<ModelNode> handler) {
    sendMessage(sender.getId(), receiverId, () -> handler.accept(nodes.get(receiverId)));
  }

  /** A reply reaches only the incarnation that asked, but may outlive its sender. */
  void sendReply(ModelNode sender, ModelNode receiver, Runnable handler) {
    sendMessage(
        sender.getId(),
        receiver.getId(),
        () -> {
          if (nodes.get(receiver.getId()).equals(receiver)) {
            handler.run();
          }
        });
  }

  void checkElection(long term, List<Long> log) {
    countEvent("election", true);
    check(logsAtElection.put(term, log) == null, "two leaders in one term");
    check(
        committedLog.isEmpty()
            || term < committedLog.get(committedLog.size() - 1)
            || startsWith(log, committedLog),
        "a new leader lacks a committed entry");
  }

  void checkCommit(List<Long> log) {
    check(startsWith(log, committedLog) || startsWith(committedLog, log), "commits diverge");
    for (List<Long> laterLog : logsAtElection.tailMap(log.get(log.size() - 1), false).values()) {
      check(startsWith(laterLog, log), "a later leader lacks a committed entry");
    }
    if (log.size() > committedLog.size()) {
      committedLog = log;
    }
  }

  private void runStep() {
    step++;
    boolean isDelivering = true;
    while (isDelivering && isChosen(deliveryPercent)) {
      isDelivering = deliverMessage();
    }
    ModelNode node = nodes.get(pickElement(ids));
    node.sendProbes();
    if (node.isLeader()) {
      if (isChosen(50)) {
        node.propose();
      }
      node.replicate();
      if (isChosen(hasFaults ? syncPercent : 100)) {
        node.syncLog();
      }
    } else if (nodes.values().stream().noneMatch(ModelNode::isLeader)
        ? isChosen(hasFaults ? 60 : 10)
        : isChosen(hasFaults ? electionPercent / 2 : 0)) {
      node.startPreVote();
    }
    if (isChosen(2)) {
      startBarrier(node);
    }
    if (isChosen(1)) {
      node.stepDown();
    }
    if (hasFaults) {
      injectFault();
    }
  }

  private void injectFault() {
    if (isChosen(5)) {
      blockedLinks.clear();
      for (String from : ids) {
        getPeerIds(from).stream()
            .filter(to -> isChosen(blockPercent))
            .forEach(to -> blockedLinks.add(from + to));
      }
    }
    String id = pickElement(ids);
    if (isChosen(2)) {
      restartNode(id);
    }
  }

  /** Returns whether the remaining logs provably hold every commit. */
  private boolean cutAllPower() {
    messages.clear();
    for (String id : ids) {
      machines.get(id).record = null;
      nodes.put(id, new ModelNode(this, id, machines.get(id), defect));
    }
    EntryId longestId =
        machines.values().stream()
            .map(ModelNode.Machine::getLastId)
            .reduce(EntryId.ZERO, EntryId::max);
    boolean isRecoverable = !isMajority(countMachines(lostId -> !longestId.isAtLeast(lostId)));
    countEvent("unrecoverable loss", !isRecoverable);
    countEvent(
        "recovery of a rebuilding majority",
        isRecoverable && isMajority(countMachines(lostId -> !lostId.equals(EntryId.ZERO))));
    return isRecoverable;
  }

  private int countMachines(Predicate<EntryId> lostIdFilter) {
    return (int)
        machines.values().stream().map(ModelNode.Machine::getLostId).filter(lostIdFilter).count();
  }

  private void restartNode(String id) {
    badDiskIds.removeIf(badId -> nodes.get(badId).hasCaughtUp());
    DiskImage formerDisk = hasMoves && isChosen(50) ? moveNode(id) : null;
    ModelNode.Machine machine = machines.get(id);
    if (isChosen(hasMoves ? 15 : 50)) {
      machine.record = null;
    }
    if (hasOverlappingRebuilds) {
      if (step > FIRST_WIPE_STEP
          && isChosen(60)
          && !isMajority(countMachines(EntryId.MAX::equals) + 1)) {
        DiskImage.EMPTY.restoreTo(machine);
      }
    } else if (isChosen(60) && (badDiskIds.contains(id) || !isMajority(badDiskIds.size() + 1))) {
      DiskImage image =
          diskImages.get(id).isEmpty() || isChosen(30)
              ? DiskImage.EMPTY
              : pickElement(diskImages.get(id));
      (formerDisk != null && isChosen(70) ? formerDisk : image).restoreTo(machine);
      badDiskIds.add(id);
      countEvent("bad disk", true);
    }
    nodes.put(id, new ModelNode(this, id, machine, defect));
  }

  /** Moves the node with its disk, and returns the disk that the other machine had. */
  private DiskImage moveNode(String id) {
    ModelNode.Machine target = formerMachines.get(id);
    DiskImage formerDisk = new DiskImage(target);
    new DiskImage(machines.get(id)).restoreTo(target);
    formerMachines.put(id, machines.put(id, target));
    return formerDisk;
  }

  /** The dispatcher's barrier: the leader's answer, and a majority that has no higher term. */
  private void startBarrier(ModelNode origin) {
    int requiredIndex = committedLog.size();
    Map<String, Long> terms = new HashMap<>();
    Map<Long, Integer> indexesByTerm = new HashMap<>();
    for (String id : ids) {
      sendRequest(
          origin,
          id,
          node -> {
            terms.put(id, node.getConfirmedTerm());
            if (node.getBarrierIndex() >= 0) {
              indexesByTerm.put(node.getConfirmedTerm(), node.getBarrierIndex());
            }
            indexesByTerm.forEach(
                (leaderTerm, index) -> {
                  long count =
                      terms.values().stream()
                          .filter(term -> 0 <= term && term <= leaderTerm)
                          .count();
                  countEvent("barrier", isMajority((int) count));
                  check(!isMajority((int) count) || index >= requiredIndex, "stale barrier");
                });
          });
    }
  }

  private void sendMessage(String senderId, String receiverId, Runnable delivery) {
    int delay = hasFaults && isChosen(delayPercent) ? random.nextInt(maxDelaySteps) : 0;
    if (!blockedLinks.contains(senderId + receiverId)) {
      messages.add(new Message(senderId, receiverId, step + delay, delivery));
    }
  }

  /** Delivers a random message that is due. Returns false if there is none. */
  private boolean deliverMessage() {
    int start = random.nextInt(messages.size() + 1);
    for (int offset = 0; offset < messages.size(); offset++) {
      int index = (start + offset) % messages.size();
      Message message = messages.get(index);
      if (message.dueStep() > step) {
        continue;
      }
      if (!hasFaults || !isChosen(2)) {
        Collections.swap(messages, index, messages.size() - 1);
        messages.remove(messages.size() - 1);
      }
      // Races need a crash right after a node has promised or committed something.
      ModelNode.Machine machine = machines.get(message.receiverId());
      DiskImage before = new DiskImage(machine);
      int committedCount = committedLog.size();
      message.delivery().run();
      boolean hasChanged =
          committedLog.size() > committedCount || !before.equals(new DiskImage(machine));
      if (hasFaults && hasChanged && isChosen(crashPercent)) {
        diskImages.get(message.receiverId()).add(before);
        restartNode(message.receiverId());
      }
      return true;
    }
    return false;
  }

  private boolean isChosen(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static boolean startsWith(List<Long> log, List<Long> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  private static void check(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError(violation);
    }
  }
}
