package dev.vatline.log;

import dev.vatline.base.Rows;
import dev.vatline.log.Phase.Busy;
import dev.vatline.log.Phase.Closed;
import dev.vatline.log.Phase.Serving;
import dev.vatline.log.Phase.Waiting;
import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.log.file.DiskScope;
import dev.vatline.log.raft.HardState;
import dev.vatline.log.raft.LogPosition;
import dev.vatline.log.raft.Message;
import dev.vatline.log.raft.Message.Answer;
import dev.vatline.log.raft.Message.VoteRequest;
import dev.vatline.log.raft.Packets;
import dev.vatline.log.raft.Timing;
import dev.vatline.log.rejoin.DesiredMembers;
import dev.vatline.log.rejoin.LoneVoterCheck;
import dev.vatline.log.rejoin.RejoinCheck;
import dev.vatline.log.rejoin.VoteFloor;
import dev.vatline.log.store.Mark;
import dev.vatline.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's life: it reads its disk, waits at the gate, and is a member. Any trouble with the disk ends the member,
 * as a crash would, and starts that life again.
 */
final class OpenReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long REREAD_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int LONE_TICKS = 10;

    /** What a member had when it ended. If the disk still has as much, there is no need for the gate. */
    private record Memory(HardState hardState, LogPosition synced) {}

    private record Stashed(int member, VoteRequest voteRequest) {}

    private final ReplicaContext context;
    private final Loop loop;
    private final Storage storage;
    private final ArrayDeque<Runnable> afterClose = new ArrayDeque<>();
    private final LoneVoterCheck solitude;
    private final DiskTrouble trouble;
    private VoteFloor floor = new VoteFloor();
    private DiskScope scope;
    private Phase phase = new Busy(Role.OPENING, "");

    private String lastProblem = "";
    private @Nullable Memory memory;

    /** What a whole member had when it met damage, until it is a member again. */
    private @Nullable Memory beforeDamage;

    /** Where the snapshot ends that this process is installing, until it is a member again. */
    private @Nullable LogPosition installing;

    private @Nullable Stashed stashed;
    private Loop.@Nullable Timer ticker;

    OpenReplica(ReplicaContext context, Loop loop, Storage storage) {
        this.context = context;
        this.loop = loop;
        this.storage = storage;
        this.solitude = new LoneVoterCheck(context.self());
        this.trouble = new DiskTrouble(storage, context.identity(), context.tuning());
        this.scope = new DiskScope(loop, this::failed);
        recover(() -> {});
    }

    @Override
    public void receive(int sender, byte[] packet) {
        Message message = Packets.decode(packet);
        if (phase instanceof Serving(Member member)) {
            scope.run(() -> member.receive(sender, message));
        } else if (phase instanceof Waiting waiting) {
            waiting.receive(sender, message);
            if (waiting.gate().isSuperseded()) {
                startOver();
            } else if (message instanceof Answer && waiting.gate().isOpen()) {
                pass(waiting);
            }
        }
        // The first election need not wait for a retry just because this replica passed the gate a moment later.
        if (!(phase instanceof Serving) && message instanceof VoteRequest voteRequest) {
            stashed = new Stashed(sender, voteRequest);
        }
    }

    @Override
    public void connectionLost(int lost) {
        if (phase instanceof Serving(Member member) && lost == member.leader() && lost != context.self()) {
            member.suspectLeader();
        }
    }

    @Override
    public void excuse(int late) {
        if (phase instanceof Serving(Member member)) {
            member.excuse(late);
        }
    }

    @Override
    public int leader() {
        return phase instanceof Serving(Member member) ? member.leader() : NOBODY;
    }

    @Override
    public int term() {
        return phase instanceof Serving(Member member)
                ? member.hardState().term()
                : memory == null ? 0 : memory.hardState.term();
    }

    @Override
    public ReplicaStatus status() {
        return switch (phase) {
            case Serving(Member member) -> member.status();
            case Busy(Role role, String problem) -> ReplicaStatus.absent(role, problem);
            case Closed _ -> ReplicaStatus.absent(Role.CLOSED, "");
            case Waiting waiting -> waiting.status();
        };
    }

    @Override
    public Optional<Answer> contents() {
        return switch (phase) {
            case Serving(Member member) -> Optional.of(member.contents());
            case Waiting waiting -> Optional.of(waiting.gate().own());
            case Busy _, Closed _ -> Optional.empty();
        };
    }

    @Override
    public void peek(Consumer<Rows> reader) {
        if (phase instanceof Serving(Member member)) {
            scope.run(() -> reader.accept(member.rows()));
        }
    }

    @Override
    public void tail(Consumer<LogTail> reader) {
        if (phase instanceof Serving(Member member)) {
            scope.run(() -> reader.accept(member.tail()));
        }
    }

    @Override
    public DesiredMembers wishes() {
        return context.wishes();
    }

    @Override
    public void setMayFound(boolean mayFound) {
        boolean isNews = mayFound != context.wishes().mayFound();
        context.wishes().setMayFound(mayFound);
        if (isNews && phase instanceof Waiting) {
            scope.run(this::tick);
        }
        returnToGateIfChallenged();
    }

    @Override
    public void handOver(Runnable then) {
        context.wishes().retire();
        long deadlineNanos = loop.steadyNanos() + HAND_OVER_NANOS;
        boolean wasLeading = leader() == context.self();
        loop.execute(wasLeading ? () -> awaitHandOver(deadlineNanos, then) : then);
    }

    @Override
    public void standAgain() {
        if (phase instanceof Serving(Member member)) {
            scope.run(member::standAgain);
        }
    }

    @Override
    public void skipTerms(int after) {
        if (phase instanceof Serving(Member member)) {
            scope.run(() -> member.skipTerms(after));
        }
    }

    @Override
    public boolean overrideGate() {
        if (phase instanceof Waiting waiting
                && !waiting.isBeyondRepair()
                && waiting.gate().hasHeard(context.wishes().present())) {
            LOGGER.warn(
                    "The gate of group {} was overridden: {}",
                    group(),
                    waiting.gate().problem());
            floor.override();
            floor.settleFor(waiting.gate());
            waiting.recovery().keepDamage();
            pass(waiting, waiting.hardState().afterOverride(context.self()));
            return true;
        }
        if (phase instanceof Serving(Member member) && member.mayBeOverridden()) {
            LOGGER.warn(
                    "The gate of group {} was overridden: {}",
                    group(),
                    member.status().problem());
            scope.run(member::override);
            return true;
        }
        return false;
    }

    @Override
    public void close(Runnable then) {
        if (phase instanceof Closed && afterClose.isEmpty()) {
            loop.execute(then);
            return;
        }
        afterClose.add(then);
        end(new Closed(), () -> {
            while (!afterClose.isEmpty()) {
                afterClose.remove().run();
            }
        });
    }

    @Override
    public void destroy(int groupTerm, Runnable then) {
        long salt = context.random().nextLong();
        close(() -> loop.offload(() -> storage.discard(group(), groupTerm, salt), failure -> {
            if (failure != null) {
                LOGGER.warn("Cannot delete the replica of group {}: {}", group(), failure.getMessage());
            }
            then.run();
        }));
    }

    private int group() {
        return context.identity().group();
    }

    private void awaitHandOver(long deadlineNanos, Runnable then) {
        if (phase instanceof Serving(Member member)
                && loop.steadyNanos() - deadlineNanos < 0
                && (member.steer() || member.leader() == NOBODY)) {
            loop.schedule(Timing.TICK_NANOS / 10, () -> awaitHandOver(deadlineNanos, then));
        } else {
            then.run();
        }
    }

    /** @param first blocking work to do before the folder is read */
    private void recover(Runnable first) {
        DiskScope current = scope;
        current.compute(
                () -> {
                    first.run();
                    return trouble.recover(current);
                },
                this::recovered);
    }

    private void recovered(Recovery recovery) {
        if (!recovery.damage().isEmpty()) {
            warnOnce("is damaged", recovery.damage());
            scope.schedule(REREAD_NANOS, this::rereadIfWaiting);
        } else if (memory != null && hasKept(memory, recovery.files().log().last())) {
            join(recovery, memory.hardState);
            return;
        }
        if (recovery.damage().isEmpty()) {
            beforeDamage = null;
        } else if (memory != null && !memory.hardState.isImpaired() && !floor.isAbove(memory.synced)) {
            beforeDamage = memory;
        }
        memory = null;
        enterGate(recovery);
    }

    /** A snapshot may end in an earlier term than the log that it replaces, whose end then never committed. */
    private boolean hasKept(Memory had, LogPosition last) {
        return !last.isBehind(had.synced) || last.equals(installing);
    }

    private void enterGate(Recovery recovery) {
        Answer own = recovery.answer(
                context.random().nextLong(),
                beforeDamage == null ? 0 : beforeDamage.hardState.term(),
                context.wishes().mapVersion());
        LogPosition held = beforeDamage == null ? null : beforeDamage.synced;
        RejoinCheck gate = new RejoinCheck(context.self(), own, held, context.peers());
        phase = new Waiting(recovery, gate, new Lender(context, scope, recovery), new ArrayList<>());
        tick();
    }

    private void borrow(Waiting waiting) {
        phase = new Busy(Role.WAITING, waiting.status().problem());
        long salt = context.random().nextLong();
        scope.offload(() -> waiting.recovery().borrow(waiting.loans(), salt), () -> enterGate(waiting.recovery()));
    }

    /** Reads that failed may work again, or an operator may have put the files right. */
    private void rereadIfWaiting() {
        if (phase instanceof Waiting waiting) {
            restart(new Busy(Role.WAITING, waiting.status().problem()), 0, () -> {});
        }
    }

    private void pass(Waiting waiting) {
        floor.raiseTo(waiting.gate());
        pass(waiting, waiting.hardState());
    }

    private void pass(Waiting waiting, HardState hardState) {
        solitude.passed(waiting.gate());
        phase = new Busy(Role.OPENING, "");
        waiting.lender().finish(() -> join(waiting.recovery(), hardState));
    }

    private void join(Recovery recovery, HardState hardState) {
        phase = new Busy(Role.OPENING, "");
        long salt = context.random().nextLong();
        scope.offload(() -> recovery.adopt(hardState, salt), () -> {
            trouble.clear();
            beforeDamage = null;
            installing = null;
            Member member = new Member(context, scope, recovery, floor, this::install);
            phase = new Serving(member);
            member.start();
            if (stashed != null) {
                member.receive(stashed.member, stashed.voteRequest);
                stashed = null;
            }
            scheduleTick();
            returnToGateIfChallenged();
        });
    }

    private void returnToGateIfChallenged() {
        if (phase instanceof Serving && solitude.isChallengedBy(context.wishes())) {
            restart(new Busy(Role.OPENING, ""), 0, () -> {});
            memory = null;
        }
    }

    /** As with any damage, the files stay until the gate has shown that another member has the group. */
    private void startOver() {
        trouble.distrustCheckpoint("it is an old copy of a group that has moved since");
        floor = new VoteFloor();
        restart(new Busy(Role.OPENING, ""), 0, () -> {});
    }

    private void install(long generation, Mark mark) {
        HardState hardState = ((Serving) phase).member().hardState();
        long salt = context.random().nextLong();
        installing = mark.position();
        LOGGER.info(
                "Group {} installs a snapshot at entry {}",
                group(),
                mark.position().index());
        restart(
                new Busy(Role.CATCHING_UP, ""),
                0,
                () -> Recovery.install(scope, storage, group(), generation, mark, hardState, salt));
    }

    private void failed(RuntimeException failure) {
        if (phase instanceof Closed) {
            return;
        }
        String problem = String.valueOf(failure.getMessage());
        warnOnce("has stopped, and will try again", problem);
        if (phase instanceof Serving(Member member)) {
            trouble.checkpointed(member.checkpointIndex());
        }
        restart(new Busy(Role.FAILED, problem), trouble.add(failure) ? RETRY_NANOS : 0, () -> {});
    }

    private void warnOnce(String what, String problem) {
        if (!problem.equals(lastProblem)) {
            LOGGER.warn("The replica of group {} {}: {}", group(), what, problem);
            lastProblem = problem;
        }
    }

    private void restart(Busy busy, long delayNanos, Runnable first) {
        end(busy, () -> {
            scope = new DiskScope(loop, this::failed);
            scope.schedule(delayNanos, () -> recover(first));
        });
    }

    private void end(Phase next, Runnable then) {
        Phase ended = phase;
        phase = next;
        scope.close(then);
        if (ended instanceof Serving(Member member)) {
            memory = new Memory(member.hardState(), member.synced());
            if (member.hasSeenCommit()) {
                context.wishes().begin();
            }
            member.stop();
        }
    }

    private void tick() {
        if (phase instanceof Serving(Member member)) {
            member.tick();
        } else if (phase instanceof Waiting waiting) {
            waiting.gate().ask(context.wishes());
            if (waiting.gate().isOpen()) {
                pass(waiting);
            } else if (!waiting.loans().isEmpty()) {
                borrow(waiting);
            } else {
                waiting.lender().tick();
            }
        }
        scheduleTick();
    }

    /** A node's replicas tick together, in one wake-up. Nodes are out of step, so that two seldom stand at once. */
    private void scheduleTick() {
        if (ticker != null) {
            ticker.cancel();
        }

        boolean isAlone = phase instanceof Serving(Member member) && member.isAlone();
        long periodNanos = isAlone ? Timing.TICK_NANOS * LONE_TICKS : Timing.TICK_NANOS;
        long phaseNanos =
                Math.floorMod(loop.steadyNanos() + context.self() * (Timing.TICK_NANOS * 37 / 100), periodNanos);
        DiskScope current = scope;
        ticker = loop.schedule(periodNanos - phaseNanos, () -> current.run(this::tick));
    }
}
