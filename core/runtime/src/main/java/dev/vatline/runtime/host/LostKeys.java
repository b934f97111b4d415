package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.time.Instant;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An abandoned kernel takes idempotency keys with it, so a retry would look new and run again. Until those keys would have
 * expired, whatever could be one of them is refused.
 *
 * @param expiries for each abandoned kernel, when its last key would have expired, had the time taken no step. A row under
 *     the complement of its number can keep sessions' names refused for longer.
 */
record LostKeys(Table<Integer, Instant> expiries, Hosts hosts) implements Calls.OfLostKeys {
    private static final String REMEDY =
            " This lasts until its keys are known to have expired, or an operator runs `vatline abandon --forget-keys`";

    /** The expiry while some of the requests have not finished, and so their keys' lifetimes have not begun. */
    private static final Instant HELD = Instant.parse("9999-01-01T00:00:00Z");

    /** Starts the wait, for the kernels that have just been abandoned, or were by a release that had no such wait. */
    void start() {
        abandoned()
                .filter(kernel -> !expiries.containsKey(kernel))
                .forEach(kernel -> expiries.put(kernel, hosts.now().plus(hosts.keyLifetime())));
    }

    /** Stops the wait from ending, or starts it again if it was stopped. */
    @Override
    public Promise<Void> holdOwnLostKeys(boolean isHeld) {
        abandoned().forEach(kernel -> hold(kernel, kernel, isHeld));
        return Promise.done();
    }

    /** As {@link #holdOwnLostKeys}, for sessions' names alone. */
    @Override
    public Promise<Void> holdOwnLostSessions(boolean isHeld) {
        abandoned().forEach(kernel -> hold(kernel, ~kernel, isHeld));
        return Promise.done();
    }

    private void hold(int kernel, int row, boolean isHeld) {
        if (isHeld && !Instant.EPOCH.equals(expiries.get(kernel))) {
            expiries.put(row, HELD);
        } else if (HELD.equals(expiries.get(row))) {
            expiries.put(row, hosts.now().plus(hosts.keyLifetime()));
        }
    }

    @Override
    public Promise<Void> forgetLostKeysOfShard() {
        abandoned().forEach(kernel -> {
            expiries.put(kernel, Instant.EPOCH);
            expiries.remove(~kernel);
        });
        return Promise.done();
    }

    /** For a key that this shard does not have. A refusal must be returned, since throwing it would undo {@link #start}. */
    @Nullable
    Refusal refusalOfKey(KeyedCalls.Key key) {
        if (mayHaveBeenLost(key.shard(hosts.topology()), this::isInDoubt)) {
            start();
            return new Refusals.KeyLost(
                    "an abandoned kernel would have kept this key, so an earlier attempt may have run."
                            + " If none did, use another key." + REMEDY);
        }
        return null;
    }

    /** For a session that is about to be made. {@code earlierKernel} is negative if this shard knows of none. */
    @Nullable
    Refusal refusalOfSession(String name, int earlierKernel) {
        if (earlierKernel < 0
                ? mayHaveBeenLost(hosts.shardNumber(name), this::hasSessionsInDoubt)
                : hasSessionsInDoubt(earlierKernel)) {
            start();
            return new Refusals.KeyLost("an abandoned kernel may have had the session " + name
                    + ", whose keyed requests would run again. If you have none to retry, use another name." + REMEDY);
        }
        return null;
    }

    private boolean mayHaveBeenLost(int shard, IntPredicate isInDoubt) {
        return shard != hosts.ownKernel() && abandoned().anyMatch(isInDoubt);
    }

    private boolean hasSessionsInDoubt(int kernel) {
        return isInDoubt(kernel) || (expiries.containsKey(~kernel) && isInDoubt(~kernel));
    }

    private boolean isInDoubt(int row) {
        Instant expiry = expiries.get(row);
        long lifetimeMillis = hosts.keyLifetime().toMillis();
        return expiry == null
                || expiry.equals(HELD)
                || !hosts.scope().delivery().hasElapsed(expiry.toEpochMilli() - lifetimeMillis, lifetimeMillis);
    }

    private IntStream abandoned() {
        return IntStream.range(0, hosts.topology().regions().size()).filter(hosts.topology()::isAbandoned);
    }
}
