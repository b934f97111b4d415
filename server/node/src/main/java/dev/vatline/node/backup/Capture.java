package dev.vatline.node.backup;

import dev.vatline.log.Leadership;
import dev.vatline.log.store.View;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRequest.Copy.Step;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in making the cut of a backup, or of a search for cycles.
 *
 * <p>Copies are consistent if none reflects a packet that its sender put out after its own cut. So a kernel that has cut
 * stamps its packets, and a kernel that meets the stamp cuts before it takes the packet. Nothing in flight needs to be
 * recorded, because a sender's rows keep each frame until it is acknowledged.
 *
 * <p>A client can hear a result through one session and act on it through another, and carries no stamp. So a kernel that
 * has cut tells its clients nothing of its later batches until all have.
 *
 * <p>An archiver's cut is <em>bare</em>: it is only marked in the log, and no replica keeps its rows. So it can be made while another
 * cut is being read.
 *
 * <p>None of this is stored, so a new leader would not stamp. That is why each kernel confirms, after all have cut, that
 * it has had one leader throughout. From then on the cut needs no leader, and is with each replica's {@link CutKeeper}.
 */
public final class Capture {
    /** The stamp of a packet that has none. No backup has this number. */
    public static final long NONE = 0;

    static final String BUSY = "another backup is under way";

    private static final AdminReply DONE = new AdminReply.Done();

    /** A backup that has been silent this long gives way to a new one. */
    static final long YIELD_NANOS = 3 * Claim.RENEWAL_NANOS;

    static final long ABANDON_NANOS = 60_000_000_000L;

    /** The longest that clients wait for the other kernels to cut. Past it, the backup fails. */
    private static final long WITHHOLD_NANOS = 3_000_000_000L;

    private final Loop loop;
    private final CutKeeper cuts;
    private @Nullable Leadership leadership;
    private long backup = NONE;
    private long lastConfirmed = NONE;
    private long heardNanos;
    private boolean hasCut;
    private @Nullable View view;
    private List<Integer> absent = List.of();
    private boolean isSearch;
    private boolean isBare;
    private boolean withholds;
    private @Nullable Runnable resumeClients;

    /** Those who have asked for the confirmation that is under way. A command that hears nothing for a while asks again. */
    private @Nullable List<Consumer<AdminReply>> waiting;

    public Capture(Loop loop, CutKeeper cuts) {
        this.loop = loop;
        this.cuts = cuts;
    }

    public void lead(Leadership begun) {
        leadership = begun;
    }

    /** Gives up a cut that has not been confirmed. */
    public void stopLeading() {
        leadership = null;
        end();
    }

    /** What this kernel's packets must carry now. */
    public long stamp() {
        return hasCut ? backup : NONE;
    }

    /**
     * Comes before the kernel is given a packet that has this stamp. A kernel that takes no part stamps nothing, and may pass
     * on what another did after its cut. So a search fails if one of those is heard too soon.
     */
    public void meet(int sender, long stamp, KernelDriver driver) {
        if (!hasCut && !absent.isEmpty() && absent.contains(sender)) {
            end();
        }
        meet(stamp, driver);
    }

    private void meet(long stamp, KernelDriver driver) {
        if (stamp != NONE && stamp == backup && !hasCut) {
            driver.cut(() -> {
                Leadership log = Objects.requireNonNull(leadership);
                hasCut = true;
                view = isBare ? null : log.view();
                log.markCut(isBare ? -stamp : stamp);
                if (withholds) {
                    withhold(driver);
                }
            });
        }
    }

    /**
     * Takes a step of a backup. A search for cycles gives way to one at once, and a bare cut to one with rows. A {@link Salvage},
     * which alone begins with {@code PREPARE}, waits for no copy. That one's reader goes on at the followers.
     */
    public void take(AdminRequest.Copy request, KernelDriver driver, Consumer<AdminReply> reply) {
        boolean keepsRows = isStart(request.step()) && request.step() != Step.PREPARE_MARKING;
        if ((isStart(request.step()) && isSearch) || (keepsRows && isBare)) {
            end();
        }
        if ((keepsRows && cuts.isScanned()) || request.step() == Step.PREPARE) {
            cuts.end();
        }
        step(request, driver, reply);
    }

    /** Opens a {@link StoppedCopy}, on a leader that runs no kernel and writes nothing. */
    public void takeStopped(AdminRequest.Copy request, Leadership stopped, Consumer<AdminReply> reply) {
        if (request.step() == Step.OPEN_STOPPED) {
            cuts.keep(new KeptCut(request.backup(), stopped.view()), true);
            reply.accept(DONE);
        } else {
            reply.accept(new AdminReply.Refused("it has stopped"));
        }
    }

    /**
     * Takes a step of a search for cycles, which its keeper has {@linkplain CutKeeper#overhear overheard}. That has a cut like
     * a backup's, but only the references leave this node.
     */
    public void scan(AdminRequest.Scan request, KernelDriver driver, Consumer<AdminReply> reply) {
        var copy = new AdminRequest.Copy(request.kernel(), request.search(), request.step());
        Consumer<AdminReply> then = answer -> {
            if (answer instanceof AdminReply.Done && isStart(request.step())) {
                isSearch = true;
                absent = request.absent().orElse(List.of());
            }
            reply.accept(
                    switch (answer) {
                        case AdminReply.Done _ -> new AdminReply.Scanned(0, 0, List.of());
                        case AdminReply.Part _ -> new AdminReply.Refused(BUSY);
                        default -> answer;
                    });
        };
        if (request.step() == Step.END && request.search() == lastConfirmed) {
            then.accept(DONE);
        } else if (!cuts.take(copy, then)) {
            step(copy, driver, then);
        }
    }

    private static boolean isStart(Step step) {
        return step == Step.PREPARE
                || step == Step.PREPARE_HOLDING
                || step == Step.OPEN_STOPPED
                || step == Step.PREPARE_MARKING;
    }

    private void step(AdminRequest.Copy request, KernelDriver driver, Consumer<AdminReply> reply) {
        if (isStart(request.step())) {
            boolean isMarking = request.step() == Step.PREPARE_MARKING;
            if ((cuts.isBusy() && !isMarking) || (backup != NONE && loop.steadyNanos() - heardNanos < YIELD_NANOS)) {
                reply.accept(new AdminReply.Refused(BUSY));
                return;
            }
            end();
            if (!isMarking) {
                cuts.end();
            }
            backup = request.backup();
            isBare = isMarking;
            withholds = isMarking || request.step() == Step.PREPARE_HOLDING;
        }
        if (request.step() == Step.CONFIRM
                && request.backup() == lastConfirmed
                && lastConfirmed != NONE
                && backup == NONE) {
            reply.accept(DONE);
            return;
        }
        if (!isCurrent(request, reply)) {
            return;
        }
        switch (request.step()) {
            case PREPARE, PREPARE_HOLDING, PREPARE_MARKING, KEEP -> reply.accept(DONE);
            case CUT -> {
                meet(backup, driver);
                reply.accept(hasCut ? DONE : new AdminReply.Refused("it has stopped"));
            }
            case OPEN_STOPPED -> {
                meet(backup, driver);
                confirm(request.kernel(), driver, reply);
            }
            case CONFIRM -> confirm(request.kernel(), driver, reply);
            case READ -> reply.accept(new AdminReply.Refused("it was asked for rows out of turn"));
            case END -> {
                end();
                reply.accept(DONE);
            }
        }
    }

    /** Refuses a step of any other backup. */
    private boolean isCurrent(AdminRequest.Copy request, Consumer<AdminReply> reply) {
        if (backup == NONE || backup != request.backup()) {
            reply.accept(
                    new AdminReply.Refused("its leader has changed, or has given this backup up as silent or slow"));
            return false;
        }
        heardNanos = loop.steadyNanos();
        return true;
    }

    public void tick() {
        if (backup != NONE && loop.steadyNanos() - heardNanos > ABANDON_NANOS) {
            end();
        }
    }

    private void end() {
        if (view != null) {
            view.close();
        }
        view = null;
        hasCut = false;
        isBare = false;
        isSearch = false;
        absent = List.of();
        backup = NONE;
        resumeClients();
        answer(new AdminReply.Refused("its leader has changed or stopped"));
    }

    private void withhold(KernelDriver driver) {
        Runnable resume = driver.withholdFromClients();
        resumeClients = resume;
        loop.schedule(WITHHOLD_NANOS, () -> {
            if (resume.equals(resumeClients)) {
                end();
            }
        });
    }

    private void resumeClients() {
        Runnable resume = resumeClients;
        resumeClients = null;
        if (resume != null) {
            resume.run();
        }
    }

    private void confirm(int kernel, KernelDriver driver, Consumer<AdminReply> reply) {
        if (!hasCut) {
            reply.accept(new AdminReply.Refused("it was asked to confirm out of turn"));
            return;
        }
        if (waiting != null) {
            waiting.add(reply);
            return;
        }
        KeptCut confirmed = view == null ? null : new KeptCut(backup, view);
        if (confirmed != null && isSearch) {
            var _ = confirmed.scanAs(kernel);
        }
        waiting = new ArrayList<>(List.of(reply));
        resumeClients();
        driver.confirm(() -> {
            if (waiting != null && reply.equals(waiting.getFirst())) {
                if (confirmed != null) {
                    cuts.keep(confirmed, true);
                }
                lastConfirmed = backup;
                backup = NONE;
                hasCut = false;
                view = null;
                answer(DONE);
            }
        });
    }

    private void answer(AdminReply reply) {
        List<Consumer<AdminReply>> askers = waiting;
        waiting = null;
        if (askers != null) {
            askers.forEach(asker -> asker.accept(reply));
        }
    }
}
