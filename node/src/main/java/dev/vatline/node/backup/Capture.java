package dev.vatline.node.backup;

import dev.vatline.log.store.View;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.platform.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One kernel's part in a backup.
 *
 * <p>Copies are consistent if none reflects a packet that its sender put out after its own cut. So a kernel that has cut
 * stamps its packets, and a kernel that meets the stamp cuts before it takes the packet. Nothing in flight needs to be
 * recorded, because a sender's rows keep each frame until it is acknowledged.
 *
 * <p>None of this is stored, so a new leader would not stamp. That is why each kernel confirms, after all have cut, that
 * it has had one leader throughout.
 */
public final class Capture {
    /** The stamp of a packet that has none. No backup has this number. */
    public static final long NONE = 0;

    private static final int PART_BYTES = 1 << 20;
    private static final AdminReply DONE = new AdminReply.Done();

    /** A backup that has been silent this long gives way to a new one. */
    private static final long YIELD_NANOS = 3 * Source.KEEP_NANOS;

    private static final long ABANDON_NANOS = 60_000_000_000L;

    private final Loop loop;
    private long backup = NONE;
    private long heardNanos;
    private @Nullable View view;
    private boolean isConfirmed;
    private @Nullable Consumer<AdminReply> waiting;

    public Capture(Loop loop) {
        this.loop = loop;
    }

    /** What this kernel's packets must carry now. */
    public long stamp() {
        return view == null || isConfirmed ? NONE : backup;
    }

    /** Comes before the kernel is given a packet that has this stamp. */
    public void meet(long stamp, KernelDriver driver) {
        if (stamp != NONE && stamp == backup && view == null) {
            driver.cut(rows -> view = rows);
        }
    }

    public void take(AdminRequest.Copy request, KernelDriver driver, Consumer<AdminReply> reply) {
        if (request.step() == AdminRequest.Copy.Step.PREPARE) {
            if (backup != NONE && loop.steadyNanos() - heardNanos < YIELD_NANOS) {
                reply.accept(new AdminReply.Refused("another backup is under way"));
                return;
            }
            end();
            backup = request.backup();
        }
        if (backup == NONE || backup != request.backup()) {
            reply.accept(new AdminReply.Refused("its leader has changed, or has given this backup up as silent"));
            return;
        }
        heardNanos = loop.steadyNanos();
        switch (request.step()) {
            case PREPARE, KEEP -> reply.accept(DONE);
            case CUT -> {
                meet(backup, driver);
                reply.accept(view == null ? new AdminReply.Refused("it has stopped") : DONE);
            }
            case CONFIRM -> confirm(driver, reply);
            case READ -> read(reply);
            case END -> {
                end();
                reply.accept(DONE);
            }
        }
    }

    public void tick() {
        if (backup != NONE && loop.steadyNanos() - heardNanos > ABANDON_NANOS) {
            end();
        }
    }

    /** Forgets any backup, and frees its rows. */
    public void end() {
        if (view != null) {
            view.close();
        }
        view = null;
        backup = NONE;
        isConfirmed = false;
        answer(new AdminReply.Refused("its leader has changed or stopped"));
    }

    private void confirm(KernelDriver driver, Consumer<AdminReply> reply) {
        View cut = view;
        if (cut == null || waiting != null) {
            reply.accept(new AdminReply.Refused("it was asked to confirm out of turn"));
            return;
        }
        waiting = reply;
        driver.confirm(() -> {
            if (cut.equals(view)) {
                isConfirmed = true;
                answer(DONE);
            }
        });
    }

    private void read(Consumer<AdminReply> reply) {
        if (view == null || !isConfirmed || waiting != null) {
            reply.accept(new AdminReply.Refused("it was asked for rows out of turn"));
            return;
        }
        waiting = reply;
        view.read(PART_BYTES, rows -> answer(new AdminReply.Part(rows)));
    }

    private void answer(AdminReply reply) {
        Consumer<AdminReply> asker = waiting;
        waiting = null;
        if (asker != null) {
            asker.accept(reply);
        }
    }
}
