package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Append;
import dev.vatline.log.raft.Message.Appended;
import dev.vatline.log.raft.Message.Mismatch;
import dev.vatline.log.raft.Message.TakeOver;
import dev.vatline.log.raft.Message.VoteRequest;
import dev.vatline.log.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Runs the commands of a scenario, and says what happens. The README beside the scenarios lists the commands. */
final class Script {
    /** Every timeout is the shortest but one. */
    private static final RandomGenerator FIXED = new RandomGenerator() {
        @Override
        public long nextLong() {
            throw new UnsupportedOperationException();
        }

        @Override
        public int nextInt(int bound) {
            return 1;
        }
    };

    private final List<String> output = new ArrayList<>();
    private final Map<String, LogEntry> presets = new HashMap<>();
    private MemoryGroup group;

    /** Commands are separated by semicolons. */
    List<String> run(String line) {
        output.clear();
        boolean isQuiet = line.startsWith("quietly ");
        for (String command : line.replaceFirst("^quietly ", "").split("; ", -1)) {
            List<String> words = List.of(command.split(" ", -1));
            try {
                run(words.getFirst(), words.subList(1, words.size()));
            } catch (IllegalStateException | DivergedException refusal) {
                output.add("refused: " + refusal.getMessage());
            }
        }
        return output.stream()
                .filter(said -> !isQuiet || !said.matches("\\d>\\d .*"))
                .toList();
    }

    private void run(String verb, List<String> words) {
        List<Integer> numbers = words.stream()
                .filter(word -> word.matches("\\d+"))
                .map(Integer::valueOf)
                .toList();
        switch (verb) {
            case "group" -> {
                group = new MemoryGroup(numbers.getFirst(), numbers.getLast(), FIXED);
                group.onSent = packet -> output.add(packet.from() + ">" + packet.to() + " " + show(packet.message()));
            }
            case "connect" -> group.isReachable = (from, to) -> numbers.contains(from) && numbers.contains(to);
            case "deafen" -> group.isReachable = (_, to) -> !numbers.contains(to);
            case "heal" -> group.isReachable = (_, _) -> true;
            case "settle" -> group.settle();
            case "drop" -> group.inFlight.clear();
            case "deliver" -> deliverTo(numbers);
            case "reverse" -> Collections.reverse(group.inFlight);
            case "repeat" -> group.inFlight.addAll(List.copyOf(group.inFlight));
            case "run" -> LongStream.range(0, numbers.getFirst()).forEach(_ -> group.tickAll());
            case "state" -> group.replicas.forEach(replica -> output.add(show(replica)));
            default -> {
                MemoryReplica replica = group.replica(numbers.getFirst());
                group.act(replica, () -> run(replica, verb, words.getLast(), numbers.subList(1, numbers.size())));
            }
        }
    }

    private void run(MemoryReplica replica, String verb, String lastWord, List<Integer> numbers) {
        Raft raft = replica.raft;
        LeaderState leading = replica.latestLead;
        int number = numbers.isEmpty() ? 1 : numbers.getFirst();
        switch (verb) {
            case "log" -> preset(replica, numbers);
            case "elect" -> group.elect(replica);
            case "poll" -> raft.start(true);
            case "tick" -> LongStream.range(0, number).forEach(_ -> group.act(replica, raft::tick));
            case "suspect" -> raft.suspectLeader();
            case "excuse" -> raft.excuse(number);
            case "patience" -> output.add(raft.silenceTicks() + " ticks");
            case "heard" -> output.add(replica.electionMessages + " election messages");
            case "term" -> raft.receive(Raft.NOBODY, new Mismatch(number, 0, 1, 1));
            case "heartbeat" -> {
                LogPosition previous = new LogPosition(numbers.get(2), numbers.get(3));
                raft.receive(number, new Append(numbers.get(1), 1, previous, 1, 1, List.of()));
            }
            case "restart" -> replica.restart();
            case "forget" -> replica.forgetAfter(number);
            case "trim" -> replica.log().forgetThrough(number);
            case "stall" -> replica.isStalled = !lastWord.equals("off");
            case "sync" -> replica.sync();
            case "slow" -> replica.writeNanos = number * Timing.TICK_NANOS;
            case "full" -> replica.hasRoom = lastWord.equals("off");
            case "retire" -> replica.mayStand = lastWord.equals("off");
            case "withhold" -> replica.mayWin = lastWord.equals("off");
            case "floor" -> replica.floor = new LogPosition(number, numbers.getLast());
            case "survivors" -> replica.survivors = numbers;
            case "packet" -> replica.packetBytes = number * (LogEntry.OVERHEAD_BYTES + 1);
            case "propose" ->
                LongStream.range(0, number).forEach(_ -> leading.propose(LogEntry.Kind.BATCH, new byte[1]));
            case "add" -> leading.addLearner(number);
            case "promote" -> leading.promote(number, Raft.NOBODY);
            case "remove" -> leading.remove(number);
            case "guests" -> leading.setGuests(numbers);
            case "hand-over" -> leading.handOverTo(number);
            case "probe" -> leading.follower(number).probeAgain();
            case "followers" -> replica.followers().forEach(follower -> output.add(show(follower)));
            default -> throw new AssertionError("no such command: " + verb);
        }
    }

    private void deliverTo(List<Integer> receivers) {
        List<MemoryGroup.Packet> due = group.inFlight.stream()
                .filter(packet -> receivers.contains(packet.to()))
                .toList();
        group.inFlight.removeAll(due);
        due.forEach(group::deliver);
    }

    private void preset(MemoryReplica replica, List<Integer> terms) {
        for (int term : terms) {
            long index = replica.log().lastIndex() + 1;
            replica.append(presets.computeIfAbsent(
                    index + "@" + term, _ -> new LogEntry(index, term, LogEntry.Kind.BATCH, new byte[1])));
        }
        replica.setHardState(new HardState(terms.getLast(), Raft.NOBODY, false));
    }

    private static String show(MemoryReplica replica) {
        Raft raft = replica.raft;
        Log log = replica.log();
        String role = raft.leader() == replica.id
                ? "leads"
                : raft.leader() == Raft.NOBODY ? "has no leader" : "follows " + raft.leader();
        String terms = LongStream.rangeClosed(log.base().index() + 1, log.lastIndex())
                .mapToObj(index -> log.entry(index).term() + (index == raft.commitIndex() ? " |" : ""))
                .collect(Collectors.joining(" ", "[", "]"));
        Members members = log.members();
        return "%d %s in term %d, log %s".formatted(replica.id, role, raft.term(), terms)
                + (members.index() == 0 ? "" : ", voters " + members.voters())
                + (members.learners().isEmpty() ? "" : ", learners " + members.learners());
    }

    private static String show(FollowerProgress follower) {
        return "%d: sent %d, synced %d, needs after %d, in flight %d (%d bytes), silent %d, steady %d"
                        .formatted(
                                follower.member(),
                                follower.sentIndex(),
                                follower.syncedIndex(),
                                follower.neededAfter(),
                                follower.packetsInFlight(),
                                follower.bytesInFlight(),
                                follower.silentTicks(),
                                follower.steadyTicks())
                + (follower.canLead() ? ", can lead" : "")
                + (follower.needsSnapshot() ? ", needs a snapshot in epoch " + follower.epoch() : "");
    }

    private static String show(Message message) {
        return switch (message) {
            case Append append ->
                "append t%d e%d after %s, commit %d: %s"
                        .formatted(
                                append.term(),
                                append.epoch(),
                                show(append.previous()),
                                append.commitIndex(),
                                Arrays.toString(append.entries().stream()
                                        .mapToInt(LogEntry::term)
                                        .toArray()));
            case Appended(int term, int epoch, long matched, long synced, var _) ->
                "appended t%d e%d, matched %d, synced %d".formatted(term, epoch, matched, synced);
            case Mismatch(int term, int epoch, long index, long suggested) ->
                "mismatch t%d e%d at %d, try %d".formatted(term, epoch, index, suggested);
            case VoteRequest(int term, var round, LogPosition last) ->
                "%s? t%d, last %s".formatted(round.name().toLowerCase(Locale.ROOT), term, show(last));
            case VoteResponse(int term, boolean isPoll, boolean isGranted) ->
                "%s %s t%d".formatted(isPoll ? "poll" : "vote", isGranted ? "yes" : "no", term);
            case TakeOver(int term, LogPosition last) -> "take over t%d, last %s".formatted(term, show(last));
            default -> throw new AssertionError(message);
        };
    }

    private static String show(LogPosition position) {
        return position.index() + "@" + position.term();
    }
}
