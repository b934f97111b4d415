package dev.vatline.kernel.rig;

import dev.vatline.base.Versions;
import dev.vatline.kernel.Census;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Programs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Several bare kernels in one thread, with no log, replication or runtime beneath or above them. */
public final class Rig {
    /** Gives each kernel its programs. */
    public interface Cast {
        Programs programsFor(Machine machine);
    }

    public final Clock clock = new Clock();
    public final List<Machine> machines = new ArrayList<>();
    public final Network network;

    int version;
    final SplittableRandom dice;
    final Settings settings;

    /** Hears of each vat that has a connection cut. */
    Consumer<String> whenCut = _ -> {};

    private final Set<Weather> weather;
    private boolean calm;
    private long faults;

    public Rig(long seed, int kernels, Set<Weather> weather, Settings settings, int version, Cast cast) {
        this.version = version;
        this.weather = weather;
        this.settings = settings;
        dice = new SplittableRandom(seed);
        network = new Network(this, kernels);
        for (int id = 0; id < kernels; id++) {
            machines.add(new Machine(this, id, settings, cast));
        }
    }

    boolean has(Weather kind) {
        return weather.contains(kind);
    }

    /** Stops or resumes the faults. Links and commits stay as slow as they were. */
    void setCalm(boolean newCalm) {
        calm = newCalm;
    }

    boolean strikes(Weather fault, int percent) {
        boolean strikes = !calm && has(fault) && dice.nextInt(100) < percent;
        faults += strikes ? 1 : 0;
        return strikes;
    }

    /** Between a commit and the sending of its packets. */
    boolean crashesNow() {
        return strikes(Weather.CRASHES, 1);
    }

    long faults() {
        return faults;
    }

    public long total(ToLongFunction<Census> entries) {
        return machines.stream()
                .mapToLong(machine -> entries.applyAsLong(machine.kernel().census()))
                .sum();
    }

    /** Runs with the timers stopped, until no frame is on its way and nothing has been committed for a while. */
    public void lull() {
        boolean wasCalm = calm;
        calm = true;
        if (has(Weather.MOVES)) {
            // A timer that is nearly due would be polled for all of a long freeze.
            clock.runFor(network.frozenMillis());
        }
        clock.stopWall(true);
        long commits;
        boolean wasStill;
        do {
            commits = commits();
            wasStill = machines.stream().allMatch(Machine::isUp)
                    && total(Census::unacknowledgedFrames) == 0
                    && machines.stream()
                            .allMatch(machine -> machine.kernel().moves().isEmpty());
            clock.runFor(700);
        } while (!wasStill || commits != commits() || total(Census::unacknowledgedFrames) > 0);
        clock.stopWall(false);
        calm = wasCalm;
    }

    private long commits() {
        return machines.stream().mapToLong(Machine::commits).sum();
    }

    /** Raises every kernel to the release's newest cluster version. */
    public void raiseVersion() {
        version = Versions.OF_RELEASE.newest();
        machines.forEach(machine -> machine.use(kernel -> kernel.raiseVersion(version)));
    }
}
