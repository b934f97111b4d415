package dev.vatline.client;

import dev.vatline.base.Limits;
import dev.vatline.base.Names;
import dev.vatline.values.Scope;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of its c-list: which names it holds, how many times, and what it owes back. Any thread can make and
 * find handles. Only the loop changes what is held.
 */
final class Holdings {
    /** No kernel makes a name with this bit. */
    private static final long ALIAS = Long.MIN_VALUE;

    /**
     * A large heap may see no collection while garbage handles pile up toward the kernel's cap on references. Like the
     * JDK with direct buffers, the client then asks for one.
     */
    private static final int CLAIMS_BETWEEN_COLLECTIONS = 250_000;

    private static final int MOST_SEARCHED_CLAIMS = 64;
    private static final int MOST_CLAIMS_FOR_PASSING = 1024;

    private record Debt(Act.Release release, long afterRequest) {}

    private final Scope scope;
    private final int aliasMaker;
    private final @Nullable ReferenceQueue<Held> unreachable;
    private final Map<Long, Held.Claim> claims = new ConcurrentHashMap<>();
    private final AtomicLong aliases = new AtomicLong();
    private final ArrayDeque<Debt> debts = new ArrayDeque<>();

    /** The results of requests that the client refused itself, until the program looks at them or lets them go. */
    private final Map<Held.Claim, Outcome.Failure> refused = new LinkedHashMap<>();

    private final ArrayDeque<Outcome.Failure> ignoredRefusals = new ArrayDeque<>();
    private int fewestClaims;
    private boolean owesLooks;

    /** @param collecting whether the garbage collector releases handles */
    Holdings(Scope scope, boolean collecting, RandomGenerator random) {
        // References are equal when their names are, so two clients in one process must not use the same aliases.
        aliases.set(random.nextLong(1L << 44, 1L << 45));
        aliasMaker = random.nextInt(Names.MAX_KERNELS);
        this.scope = scope;
        this.unreachable = collecting ? new ReferenceQueue<>() : null;
    }

    long alias(Names.Kind kind) {
        return ALIAS | Names.of(aliasMaker, aliases.getAndIncrement(), kind);
    }

    Held make(Names.Kind kind) {
        return make(alias(kind), null);
    }

    Held make(long name, @Nullable ExportedObject export) {
        return new Held(scope, name, export, unreachable);
    }

    @Nullable
    Held find(long kernelName) {
        Held.Claim claim = claims.get(kernelName);
        return claim == null ? null : claim.get();
    }

    /** Records that the kernel holds a name for this handle, or will once {@code request} is saved. */
    void bind(Held held, long kernelName, int times, long request) {
        held.shownName = kernelName;
        held.claim.kernelName = kernelName;
        held.claim.times = times;
        held.claim.request = request;
        claims.put(kernelName, held.claim);
    }

    /** Forgets a binding that the kernel never made. */
    void unbind(Held held) {
        held.claim.times = 0;
        retire(held.claim);
    }

    /** Gives the name back. The handle stays usable if it can be bound again. */
    void retire(Held.Claim claim) {
        Outcome.Failure refusal = refused.remove(claim);
        if (refusal != null && claim.endUnseen(Held.Look.NEEDLESS)) {
            ignoredRefusals.add(refusal);
        }
        if (claim.times > 0) {
            boolean isUnseen = claim.endUnseen(Held.Look.ABANDONED);
            owesLooks |= claim.look != Held.Look.NEEDLESS;
            debts.add(new Debt(new Act.Release(claim.kernelName, claim.times, isUnseen), claim.request));
        }
        claims.remove(claim.kernelName, claim);
        claim.times = 0;
        claim.kernelName = Names.NONE;
    }

    /** Gives back a settled result that nobody else can know. A failure stays until the program has looked. */
    void retireIfDone(Held result) {
        if (!result.shared && result.claim.look != Held.Look.UNSEEN) {
            retire(result.claim);
        }
    }

    /** Gives back each result of which the kernel must hear whether the program looked. The unsettled ones fail. */
    void retireResults(Outcome.Failure reason) {
        List.copyOf(refused.keySet()).stream().filter(claim -> claim.times == 0).forEach(this::retire);
        for (Held.Claim claim : claims.values()) {
            if (claim.look != Held.Look.NEEDLESS) {
                retire(claim);
                Held held = claim.get();
                if (held != null) {
                    held.settle(reason);
                }
            }
        }
    }

    void noteRefused(Held result, Outcome.Failure failure) {
        if (!result.isBound() && result.claim.look == Held.Look.UNSEEN) {
            refused.put(result.claim, failure);
        }
    }

    /** The failure of a refused request whose result was let go unseen, or null. */
    Outcome.@Nullable Failure takeIgnoredRefusal() {
        return ignoredRefusals.poll();
    }

    /** Whether a release that has yet to be taken says if the program looked at a result. */
    boolean owesLooks() {
        return owesLooks;
    }

    /** Gives up a handle for good, and the copies that its outcome brought. */
    void release(Held held) {
        giveBack(giveUp(held));
    }

    /** Gives back one copy of a handle, which may be a result that has left the kernel. */
    void drop(Held held) {
        if (held.claim.borrowed + held.claim.times > 1) {
            giveBack(List.of(held));
        } else {
            release(held);
        }
    }

    /** Gives back one copy of each handle, and gives up those that have no other. */
    void giveBack(List<Held> copies) {
        ArrayDeque<Held> remaining = new ArrayDeque<>(copies);
        for (Held held = remaining.poll(); held != null; held = remaining.poll()) {
            Held.Claim claim = held.claim;
            if (claim.borrowed > 0) {
                claim.borrowed--;
            } else if (claim.times > 1 || (claim.times == 1 && held.export != null && held.export.isPublished())) {
                claim.times--;
                debts.add(new Debt(new Act.Release(claim.kernelName, 1), claim.request));
            } else if (claim.times == 1) {
                remaining.addAll(giveUp(held));
            }
        }
    }

    /** Gives back the names whose handles the collector has found unreachable. */
    void collect() {
        if (unreachable != null) {
            for (Reference<? extends Held> gone = unreachable.poll(); gone != null; gone = unreachable.poll()) {
                retire((Held.Claim) gone);
            }
            fewestClaims = Math.min(fewestClaims, claims.size());
            if (claims.size() - fewestClaims >= CLAIMS_BETWEEN_COLLECTIONS) {
                fewestClaims = claims.size();
                System.gc();
            }
        }
    }

    /** Whether a resolution or a call may come. A client with many names is taken to expect one, to spare the search. */
    boolean expectsNews() {
        if (claims.size() > MOST_SEARCHED_CLAIMS) {
            return true;
        }
        for (Held.Claim claim : claims.values()) {
            Held held = claim.get();
            if (held != null && expectsNews(held)) {
                return true;
            }
        }
        return false;
    }

    /** Whether no call can come, and no other promise can settle but a lookup's. A client with very many names says no. */
    boolean expectsOnlyLookupsBeside(long promise) {
        if (claims.size() > MOST_CLAIMS_FOR_PASSING) {
            return false;
        }
        for (Held.Claim claim : claims.values()) {
            Held held = claim.get();
            if (held != null && claim.kernelName != promise && !held.isLookup && expectsNews(held)) {
                return false;
            }
        }
        return true;
    }

    private static boolean expectsNews(Held held) {
        return held.export != null || (Names.isPromise(held.claim.kernelName) && held.outcome() == null);
    }

    /** Whether a release or an ignored refusal waits to be sent. */
    boolean hasAnythingToSay() {
        return !debts.isEmpty() || !ignoredRefusals.isEmpty();
    }

    int debtCount() {
        return debts.size();
    }

    /** The releases that cannot be refused, because the requests that made their names have been saved. */
    List<Act> takeReleases(long savedRequest) {
        List<Act> releases = new ArrayList<>();
        for (int i = Math.min(debts.size(), Limits.TURN_ACTS); i > 0; i--) {
            Debt debt = debts.remove();
            if (debt.afterRequest <= savedRequest) {
                releases.add(debt.release);
            } else {
                debts.add(debt);
            }
        }
        owesLooks &= !debts.isEmpty();
        return releases;
    }

    /** Fails every promise that has not settled. */
    void breakAll(Outcome.Failure failure) {
        for (Held.Claim claim : claims.values()) {
            Held held = claim.get();
            if (held != null) {
                held.settle(failure);
            }
        }
    }

    private List<Held> giveUp(Held held) {
        if (held.claim.givenUp) {
            return List.of();
        }
        held.released = true;
        held.claim.givenUp = true;
        Lanes.Share share = held.shareOfLane();
        if (share != null) {
            share.giveUp();
        }
        retire(held.claim);
        held.settle(ClientFailures.RELEASED_UNSETTLED);
        return held.inside;
    }
}
