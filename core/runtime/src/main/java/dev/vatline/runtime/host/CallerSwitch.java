package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.program.CallerUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has requests carry their callers if they can lead to a program that asks for one, before that program is released. All others cost
 * nothing.
 *
 * <p>A call can lead from one program to another only if both have a remote method of that name. So the cluster's metadata lists the
 * methods of each program that asks, and of each that shares a method with the list. Each kernel knows only its own shards' programs.
 */
record CallerSwitch(Table<String, Registry.Registration> programs, Table<String, byte[]> jars, Hosts hosts)
        implements Calls.OfCallerSwitch, Steps.OfCallerSwitch {
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);
    private static final int MOST_LOOKS = 100;

    /** A kernel that is silent for this long hears of the change when it is back. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A kernel that has more than one turn can read answers with all methods. */
    private static final int MOST_PROGRAMS = 200;

    private static final int MOST_JAR_BYTES = 16 << 20;

    /** What the release of a jar must wait for. */
    List<Promise<Void>> before(byte[] jar) {
        if (hosts.topology().clusterVersion() < Versions.V6) {
            return List.of();
        }
        CallerUse use = CallerUse.of(jar);
        return isLacking(use) ? List.of(gather(use.methods(), use.asks(), false)) : List.of();
    }

    void requireOn(byte[] jar) {
        if (isLacking(CallerUse.of(jar))) {
            throw new Refusals.UpgradeRefused(
                    hosts.topology().clusterVersion() < Versions.V6
                            ? "the program asks for its callers, which needs cluster version 6: see `vatline cluster-version`"
                            : "the program needs its callers, and the cluster's map could not be changed to carry them: repeat this");
        }
    }

    private boolean isLacking(CallerUse use) {
        boolean leadsOn =
                !Collections.disjoint(use.methods(), hosts.topology().callers().methods());
        return (use.asks() || leadsOn) && !isCarried(use.methods(), use.asks());
    }

    private boolean isCarried(Set<String> methods, boolean asks) {
        Callers callers = hosts.topology().callers();
        return !(asks && callers.holders().isEmpty()) && methods.stream().allMatch(callers::has);
    }

    /**
     * Asks every kernel which methods lead to these. It asks again once they are listed, since a kernel may have released another
     * program meanwhile.
     */
    private Promise<Void> gather(Set<String> methods, boolean asks, boolean areListed) {
        var answers = hosts.askEveryKernel(host -> host.methodsLeadingTo(methods, asks, areListed));
        return hosts.within(PATIENCE, hosts.after(answers).callersHeard())
                .methodsGathered(methods, asks, areListed, answers);
    }

    @Override
    public Promise<Void> methodsGathered(
            Set<String> methods, boolean asks, boolean areListed, List<Promise<Set<String>>> answers) {
        Set<String> all = new HashSet<>(methods);
        for (Promise<Set<String>> answer : answers) {
            // A silent kernel's programs may have any method, unless it has told them already.
            all.addAll(
                    answer.isSettled() && answer.succeeded()
                            ? answer.get()
                            : areListed ? Set.of() : Callers.ALL_METHODS);
        }
        Set<String> wanted = Callers.bounded(all);
        if (wanted.equals(methods) && areListed) {
            return Promise.done();
        }
        return wanted.equals(methods) || wanted.equals(Callers.ALL_METHODS)
                ? switchCallersOn(wanted, asks, MOST_LOOKS)
                : gather(wanted, asks, false);
    }

    @Override
    public Promise<Void> switchCallersOn(Set<String> methods, boolean asks, int looksLeft) {
        if (!isCarried(methods, asks) && looksLeft > 0) {
            hosts.topology().askForCallers(methods, asks);
            return hosts.after(LOOK_EVERY).switchCallersOn(methods, asks, looksLeft - 1);
        }
        return gather(methods, asks, true);
    }

    @Override
    public Promise<Set<String>> methodsLeadingTo(Set<String> methods, boolean asks, boolean areListed) {
        return lookForCallers(methods, asks, areListed ? MOST_LOOKS : 0);
    }

    @Override
    public Promise<Set<String>> lookForCallers(Set<String> methods, boolean asks, int looksLeft) {
        if (!isCarried(methods, asks) && looksLeft > 0) {
            return hosts.after(LOOK_EVERY).lookForCallers(methods, asks, looksLeft - 1);
        }
        return Promise.of(methods.equals(Callers.ALL_METHODS) ? methods : methodsBeside(methods));
    }

    /** Of every stored version, since a rollback is no release. */
    private Set<String> methodsBeside(Set<String> methods) {
        Table.Page<String, Registry.Registration> page = programs.read(programs.all(), MOST_PROGRAMS);
        List<byte[]> stored = new ArrayList<>();
        long bytes = 0;
        for (Table.Row<String, Registry.Registration> program : page.rows()) {
            for (String digest : program.value().digests()) {
                byte[] jar = jars.getOrDefault(digest, new byte[0]);
                bytes += jar.length;
                if (page.hasMore() || bytes > MOST_JAR_BYTES) {
                    return Callers.ALL_METHODS;
                } else if (jar.length > 0) {
                    stored.add(jar);
                }
            }
        }
        Set<String> found = new HashSet<>();
        stored.stream()
                .map(jar -> CallerUse.of(jar).methods())
                .filter(own -> !Collections.disjoint(own, methods))
                .forEach(found::addAll);
        return Callers.bounded(found);
    }

    @Override
    public Promise<Void> callersHeard() {
        return Promise.done();
    }
}
