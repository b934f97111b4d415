package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.values.Values;
import dev.vatline.wire.Act;
import dev.vatline.wire.Value;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * One shard's record of which kernel has each lasting session. Every claim of a name has that kernel open the session, under a new
 * number, which the kernel sends back when the session ends. Only the latest number frees the name, so no name is ever open in two.
 *
 * @param claims the latest of each name, unless an earlier release made it
 * @param counts of each holder's new names
 * @param countedSince when each of those counts began, unless an earlier release began it
 */
record SessionNames(
        Table<Name, Integer> kernels,
        Table<Name, Long> claims,
        Table<String, Integer> counts,
        Table<String, Instant> countedSince,
        LostKeys lost,
        Hosts hosts)
        implements Calls.OfSessionNames, Steps.OfSessionNames {
    /** Each holder has its own. */
    record Name(String holder, String name) {}

    /** How many new names a holder may use in {@link #PERIOD}. */
    static final int MOST_NEW = 100_000;

    private static final Duration PERIOD = Duration.ofDays(7);

    /** The kernel of a name, which is {@code wished} if it has none. */
    @Override
    public Promise<Integer> holdSession(String holder, String session, int wished) {
        Name name = new Name(holder, session);
        int earlier = kernels.getOrDefault(name, -1);
        boolean isNew = earlier < 0 || hosts.topology().isAbandoned(earlier);
        Refusal refusal = isNew ? lost.refusalOfSession(name.name, earlier) : null;
        if (refusal != null) {
            return Promise.failed(refusal);
        }
        if (earlier < 0 && counts.getOrDefault(name.holder, 0) >= MOST_NEW) {
            if (hosts.now()
                    .isBefore(countedSince
                            .getOrDefault(name.holder, Instant.EPOCH)
                            .plus(PERIOD))) {
                throw new Refusals.NotAllowed(name.holder + " has used too many session names in a week: reuse one");
            }
            counts.remove(name.holder);
        }
        return Promise.of(list(name, wished));
    }

    @Override
    public Promise<List<String>> inheritSession(String holder, String session, int kernel) {
        var _ = list(new Name(holder, session), kernel);
        return Promise.of(List.of());
    }

    /** As {@link #holdSession}, but it refuses nothing. */
    private int list(Name name, int wished) {
        long claim = hosts.uniqueId();
        Integer earlier = kernels.get(name);
        if (earlier == null) {
            int counted = counts.getOrDefault(name.holder, 0);
            if (counted == 0) {
                countedSince.put(name.holder, hosts.now());
            }
            counts.put(name.holder, counted + 1);
        }
        int kernel = earlier == null || hosts.topology().isAbandoned(earlier) ? wished : earlier;
        kernels.put(name, kernel);
        claims.put(name, claim);
        hosts.after(hosts.at(kernel).openSession(name.holder, name.name, claim)).sessionNoted();
        return kernel;
    }

    @Override
    public Promise<Void> openSession(String holder, String name, long claim) {
        Value whenEnded = Values.message("sessionEnded", List.of(holder, name, claim), hosts.scope());
        hosts.scope().add(new Act.OpenSession(holder, name, whenEnded.bytes()), 0);
        return Promise.done();
    }

    @Override
    public void sessionEnded(String holder, String name, long claim) {
        hosts.after(hosts.shardOf(name).freeSession(holder, name, claim)).sessionNoted();
    }

    @Override
    public Promise<Void> freeSession(String holder, String session, long claim) {
        Name name = new Name(holder, session);
        if (Objects.equals(claims.get(name), claim)) {
            claims.remove(name);
            kernels.remove(name);
        }
        return Promise.done();
    }

    @Override
    public void sessionNoted() {}
}
