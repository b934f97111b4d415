package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.runtime.program.CallerUse;
import java.time.Duration;
import java.util.List;

/** Has the cluster's calls carry their callers, before the first program that asks for them is released. Until then they cost nothing. */
record CallerSwitch(Hosts hosts) implements Calls.OfCallerSwitch, Steps.OfCallerSwitch {
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final int MOST_LOOKS = 100;

    /** A kernel that is silent for this long hears of the change when it is back. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What the release of a jar must wait for. */
    List<Promise<Void>> before(byte[] jar) {
        return hosts.topology().clusterVersion() >= Versions.V6 && isLacking(jar)
                ? List.of(switchCallersOn(MOST_LOOKS))
                : List.of();
    }

    void requireOn(byte[] jar) {
        if (isLacking(jar)) {
            throw new Refusals.UpgradeRefused(
                    hosts.topology().clusterVersion() < Versions.V6
                            ? "the program asks for its callers, which needs cluster version 6: see `vatline cluster-version`"
                            : "the program asks for its callers, and the cluster's map could not be changed to carry them: repeat this");
        }
    }

    private boolean isLacking(byte[] jar) {
        return hosts.topology().callers().isEmpty() && CallerUse.isIn(jar);
    }

    @Override
    public Promise<Void> switchCallersOn(int looksLeft) {
        if (hosts.topology().callers().isEmpty() && looksLeft > 0) {
            hosts.topology().askForCallers();
            return hosts.after(LOOK_EVERY).switchCallersOn(looksLeft - 1);
        }
        var heard = hosts.askEveryKernel(Host::awaitCallers);
        return hosts.within(PATIENCE, hosts.after(heard).callersHeard()).callersHeard();
    }

    @Override
    public Promise<Void> awaitCallers() {
        return lookForCallers(MOST_LOOKS);
    }

    @Override
    public Promise<Void> lookForCallers(int looksLeft) {
        return hosts.topology().callers().isEmpty() && looksLeft > 0
                ? hosts.after(LOOK_EVERY).lookForCallers(looksLeft - 1)
                : Promise.done();
    }

    @Override
    public Promise<Void> callersHeard() {
        return Promise.done();
    }
}
