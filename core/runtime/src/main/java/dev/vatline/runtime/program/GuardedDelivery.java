package dev.vatline.runtime.program;

import dev.vatline.base.CallId;
import dev.vatline.base.Names;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Sender;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.kernel.turn.Delivery;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.TopicLog;
import dev.vatline.kernel.turn.TopicReader;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.wire.LabelId;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Trace;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A turn's only way into the kernel. A read changes caches and indexes that every vat shares, so none may be left half
 * done. One starts only with stack to spare. If it throws all the same, that is the kernel's failure and not the turn's:
 * whatever the program makes of it, the kernel gets it back and is opened again from its last commit.
 */
public final class GuardedDelivery implements Delivery {
    /** A turn that has hardly begun is deep only inside nested static data. That can fail a process's kernel once. */
    private static volatile boolean hasOverflowedInKernel;

    private final Delivery kernel;
    private @Nullable Throwable failure;

    private GuardedDelivery(Delivery kernel) {
        this.kernel = kernel;
    }

    public static Programs around(Programs programs) {
        // These classes must not be initialized by a turn that has used up the stack.
        Headroom.require();
        var _ = Meter.current();
        var _ = BrokenClasses.wasCutShort(new Error());
        return delivery -> new GuardedDelivery(delivery).run(programs);
    }

    private Turn run(Programs programs) {
        try {
            return programs.run(this);
        } finally {
            throwIfFailed();
        }
    }

    @Override
    public @Nullable Value state() {
        // This is read before any of the program's code runs.
        return read(kernel::state);
    }

    @Override
    public @Nullable Value row(byte[] key) {
        requireHeadroom();
        return read(() -> kernel.row(key));
    }

    @Override
    public @Nullable Value hostRow(byte[] key) {
        requireHeadroom();
        return read(() -> kernel.hostRow(key));
    }

    @Override
    public List<SavedObject> objects(long after, int limit) {
        return read(() -> kernel.objects(after, limit));
    }

    @Override
    public List<Resident> residents(long afterId, int limit) {
        return read(() -> kernel.residents(afterId, limit));
    }

    @Override
    public List<SavedRow> rows(byte[] from, byte[] to, int limit, boolean descending) {
        requireHeadroom();
        return read(() -> kernel.rows(from, to, limit, descending));
    }

    @Override
    public @Nullable Outcome outcome(long promise) {
        requireHeadroom();
        return read(() -> kernel.outcome(promise));
    }

    @Override
    public @Nullable Outcome settled(long promise) {
        requireHeadroom();
        return read(() -> kernel.settled(promise));
    }

    @Override
    public long timerOf(long step) {
        requireHeadroom();
        return read(() -> kernel.timerOf(step));
    }

    @Override
    public long stepOf(long timer) {
        requireHeadroom();
        return read(() -> kernel.stepOf(timer));
    }

    @Override
    public boolean isAtHand(long object) {
        requireHeadroom();
        return read(() -> kernel.isAtHand(object));
    }

    @Override
    public boolean isInVat(long object) {
        requireHeadroom();
        return read(() -> kernel.isInVat(object));
    }

    @Override
    public boolean isUnsealedTimer(long timer) {
        requireHeadroom();
        return read(() -> kernel.isUnsealedTimer(timer));
    }

    /** It only advances a counter, and a name that is skipped does no harm. */
    @Override
    public long fresh(Names.Kind kind) {
        return kernel.fresh(kind);
    }

    @Override
    public long freshStep(long[] promises, long deadlineMillis) {
        return kernel.freshStep(promises, deadlineMillis);
    }

    @Override
    public @Nullable CallId callId() {
        return kernel.callId();
    }

    @Override
    public @Nullable Charge charge() {
        return kernel.charge();
    }

    @Override
    public Stamp stamp() {
        return kernel.stamp();
    }

    @Override
    public Stamp latestStamp() {
        return kernel.latestStamp();
    }

    @Override
    public long committingMillis() {
        return kernel.committingMillis();
    }

    @Override
    public void whenSaved(Runnable action) {
        kernel.whenSaved(action);
    }

    @Override
    public boolean isChangeAtGate(String name) {
        return read(() -> kernel.isChangeAtGate(name));
    }

    @Override
    public @Nullable Sender sender() {
        return kernel.sender();
    }

    @Override
    public long idPrefix() {
        return kernel.idPrefix();
    }

    @Override
    public boolean isIdle() {
        return kernel.isIdle();
    }

    @Override
    public boolean isScout() {
        return kernel.isScout();
    }

    @Override
    public void noteTrusted() {
        kernel.noteTrusted();
    }

    @Override
    public List<byte[]> idleRows() {
        return read(kernel::idleRows);
    }

    @Override
    public void whenDecided(Consumer<Boolean> listener) {
        kernel.whenDecided(listener);
    }

    @Override
    public void noteHandOut() {
        kernel.noteHandOut();
    }

    @Override
    public @Nullable Trace trace() {
        return kernel.trace();
    }

    @Override
    public String vatName() {
        return kernel.vatName();
    }

    @Override
    public String program() {
        return kernel.program();
    }

    @Override
    public boolean hasSweptKin() {
        return kernel.hasSweptKin();
    }

    @Override
    public boolean keepsLabels() {
        return kernel.keepsLabels();
    }

    @Override
    public boolean mayHaveLabels() {
        return kernel.mayHaveLabels();
    }

    @Override
    public long labelled(LabelId label) {
        requireHeadroom();
        return read(() -> kernel.labelled(label));
    }

    @Override
    public boolean isLabelled(long reference) {
        // This is asked after the program's code has returned.
        return read(() -> kernel.isLabelled(reference));
    }

    @Override
    public Outcome.@Nullable Failure labelBreak(long reference) {
        requireHeadroom();
        return read(() -> kernel.labelBreak(reference));
    }

    @Override
    public int birthKernel() {
        return kernel.birthKernel();
    }

    @Override
    public long object() {
        return kernel.object();
    }

    @Override
    public Value message() {
        return kernel.message();
    }

    @Override
    public boolean isContinuation() {
        return kernel.isContinuation();
    }

    @Override
    public byte @Nullable [] grant() {
        return kernel.grant();
    }

    @Override
    public String earlierVersion() {
        return kernel.earlierVersion();
    }

    @Override
    public boolean hasElapsed(long sinceMillis, long lengthMillis) {
        return kernel.hasElapsed(sinceMillis, lengthMillis);
    }

    @Override
    public long readTime() {
        return kernel.readTime();
    }

    @Override
    public long timeMillis() {
        return kernel.timeMillis();
    }

    /** Unmetered code would catch a plain overflow, and a test would then pass where a node undoes the turn. */
    private static void requireHeadroom() {
        try {
            if (hasOverflowedInKernel || !Meter.current().isShallow()) {
                Headroom.require();
            }
        } catch (StackOverflowError _) {
            throw new Meter.TurnAborted(Meter.OVERFLOW);
        }
    }

    private <T extends @Nullable Object> T read(Supplier<T> reading) {
        throwIfFailed();
        try {
            return reading.get();
        } catch (RuntimeException | Error error) {
            failure = error;
            if (error instanceof StackOverflowError) {
                hasOverflowedInKernel = true;
            }
            throw error;
        }
    }

    private void throwIfFailed() {
        if (failure instanceof Error error) {
            throw error;
        } else if (failure instanceof RuntimeException error) {
            throw error;
        }
    }

    @Override
    public @Nullable Requester requester() {
        return kernel.requester();
    }

    /** Only a host's own code reads them, which is never deep in its stack. */
    @Override
    public TopicReader topics() {
        return new TopicReader() {
            @Override
            public TopicLog log(String topic) {
                return GuardedDelivery.this.read(() -> kernel.topics().log(topic));
            }

            @Override
            public Page read(String topic, long from, int most) {
                return GuardedDelivery.this.read(() -> kernel.topics().read(topic, from, most));
            }
        };
    }

    @Override
    public void record(@Nullable String key) {
        kernel.record(key);
    }

    @Override
    public void noteJar(String digest) {
        kernel.noteJar(digest);
    }
}
