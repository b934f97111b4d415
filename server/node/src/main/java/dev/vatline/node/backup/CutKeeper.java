package dev.vatline.node.backup;

import dev.vatline.log.store.View;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.platform.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica's rows at the latest cut for as long as their reader is heard, whoever leads meanwhile. A follower
 * cannot know whether the cut was {@linkplain Capture confirmed}. The reader does, and asks for rows only if it was.
 */
public final class CutKeeper {
    private static final long CHECK_NANOS = 1_000_000_000L;

    private final Loop loop;
    private @Nullable KeptCut kept;
    private long heardNanos;

    /** A cut that only the log has named may be long over, as when the log is replayed. */
    private boolean isClaimed;

    /** Only then can a reader leave out where it is. A cut that is taken again after a restart begins at its first row. */
    private boolean isMadeHere;

    /** A follower may hear that a cut is wanted, or has ended, before it comes to the cut. */
    private long lastWanted = Capture.NONE;

    private long lastEnded = Capture.NONE;

    private Runnable afterEnd = () -> {};

    public CutKeeper(Loop loop) {
        this.loop = loop;
    }

    /** Takes the rows at a cut that a leader has marked in the log. */
    public void offer(long id, View view) {
        boolean isTaken = kept != null && !kept.isLost() && (kept.id == id || (isBusy() && !kept.isScanned()));
        if (isTaken || id == lastEnded) {
            view.close();
        } else {
            keep(new KeptCut(id, view), false);
        }
    }

    /** Returns false if that is not a step in reading the cut that is kept. */
    public boolean take(AdminRequest.Copy request, Consumer<AdminReply> reply) {
        lastWanted = request.step() == Step.KEEP ? request.backup() : lastWanted;
        KeptCut cut = hear(request.backup(), request.step());
        if (cut == null) {
            return false;
        }
        switch (request.step()) {
            case READ -> {
                if (!isMadeHere) {
                    return false;
                }
                cut.readNext(reply);
            }
            case KEEP, END -> reply.accept(new AdminReply.Done());
            case PREPARE, PREPARE_HOLDING, PREPARE_MARKING, OPEN_STOPPED, CUT, CONFIRM -> {
                return false;
            }
        }
        return true;
    }

    public void take(AdminRequest.ResumeCopy request, Consumer<AdminReply> reply) {
        KeptCut cut = hear(request.backup(), Step.READ);
        if (cut == null) {
            reply.accept(KeptCut.GONE);
        } else {
            cut.read(request.rowsBefore(), reply);
        }
    }

    /** Every replica hears each step of a search, though only one answers. */
    public void overhear(int kernel, long search, Step step) {
        KeptCut cut = hear(search, step);
        if (cut != null) {
            var _ = cut.scanAs(kernel);
        }
    }

    public void take(AdminRequest.ResumeScan request, Consumer<AdminReply> reply) {
        KeptCut cut = hear(request.search(), Step.READ);
        if (cut == null || !cut.scanAs(request.kernel())) {
            reply.accept(KeptCut.GONE);
        } else {
            cut.read(request.rowsBefore(), reply);
        }
    }

    /** Runs a task once no reader needs the replica's files, which may be at once. */
    public void whenUnwanted(Runnable task) {
        afterEnd = task;
        if (!isClaimed) {
            end();
        }
    }

    /** Frees the rows. */
    public void end() {
        KeptCut ended = kept;
        Runnable task = afterEnd;
        kept = null;
        isClaimed = false;
        afterEnd = () -> {};
        if (ended != null) {
            ended.close();
        }
        task.run();
    }

    void keep(KeptCut cut, boolean isOwn) {
        end();
        kept = cut;
        isClaimed = isOwn || cut.id == lastWanted;
        isMadeHere = isOwn;
        heardNanos = loop.steadyNanos();
        watch(cut);
    }

    boolean isBusy() {
        return isClaimed && loop.steadyNanos() - heardNanos < Capture.YIELD_NANOS;
    }

    boolean isScanned() {
        return kept != null && kept.isScanned();
    }

    /** Returns the cut if it was kept until now. */
    private @Nullable KeptCut hear(long id, Step step) {
        if (step == Step.END) {
            lastEnded = id;
            // A replay of the log can bring this cut back after an archiver's bare ones have ended too.
            lastWanted = lastWanted == id ? Capture.NONE : lastWanted;
        }
        KeptCut cut = kept;
        if (cut == null || cut.id != id || cut.isLost()) {
            return null;
        }
        isClaimed = true;
        heardNanos = loop.steadyNanos();
        if (step == Step.END) {
            end();
        }
        return cut;
    }

    private void watch(KeptCut cut) {
        long id = cut.id;
        if (cut.isLost() || loop.steadyNanos() - heardNanos > Capture.ABANDON_NANOS) {
            end();
            return;
        }
        loop.schedule(CHECK_NANOS, () -> {
            if (kept != null && kept.id == id) {
                watch(kept);
            }
        });
    }
}
