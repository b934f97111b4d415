package dev.vatline.values.directory;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.values.Packed;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.topic.Story;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What clients and vats can ask of a host. A {@code caller} is the calling vat's deployed program, or empty. The runtime
 * fills it in, since a program never has this interface. It can only narrow what a client's grant allows.
 */
public interface FrontDesk extends Remote {
    /** Why a jar is sent. */
    enum Intent {
        /** As a program's first version. */
        DEPLOY,
        UPGRADE,
        /** As an upgrade that may remove methods, classes and tables. */
        UPGRADE_WITH_REMOVALS
    }

    /**
     * The results of a keyed chain's calls.
     *
     * @param first absent for a key that format 1 saved
     * @param unheld the last result, if the promises in it have settled to more than an answer can hold. Then {@code last}
     *     only settles once its references are {@linkplain #keepShown kept}.
     */
    record Keyed(Optional<Promise<Object>> first, Promise<Object> last, Optional<Unheld> unheld) {}

    /** The arguments of one {@link #callOnce}. */
    record Post(String key, String fingerprint, String vat, List<Packed> messages) {}

    /** What a key's host says of a {@link Post}. Whatever it says of an outcome, it has saved. */
    sealed interface Reply {
        /** The last call's result, which is small and has no references. */
        record Result(byte[] value) implements Reply {}

        /** The chain's failure, which is {@code NOT_RUN} only if none of its calls ran. */
        record Failed(Failure failure) implements Reply {}

        /** What {@link #callOnce} would have failed with. */
        record Refused(Failure failure) implements Reply {}

        /** What {@link #callOnce} would have given, for any other outcome, and for a repeat of a call that is under way. */
        record Promised(Promise<Keyed> results) implements Reply {}
    }

    /** A value that comes with only the names of its references. */
    record Unheld(byte[] bytes, List<Long> names) {}

    /** Leave to run one request, which its kernel takes back when it is used. */
    record Ticket(int kernel, long book, int page) {}

    /** The most tickets that are given out together. They share one row and one timer. */
    int BOOK_TICKETS = Long.SIZE;

    /** How long a web port may keep a ticket before it gives that to a caller. */
    Duration TICKET_SHELF_LIFE = Duration.ofSeconds(30);

    /** The most posts that go to a host together. They share its turns. */
    int MOST_POSTS = 64;

    Remote lookup(String name, String caller);

    /** A client's lookup that may overtake its earlier requests. That saves a turn if this host has the name, and otherwise often a crossing between regions. */
    Remote lookupUnordered(String name);

    Remote create(Order order, boolean mayExist, String caller);

    Remote service(String name, String lane, String caller);

    /** A service is a vat, so it is moved and ended as any other is. */
    Promise<Void> createService(String name, ServicePolicy policy, Optional<String> region);

    /** The policy also holds for the calls that wait. */
    Promise<Void> configureService(String name, ServicePolicy policy);

    Promise<ServiceInfo> describeService(String name);

    /** Their names. */
    Promise<List<String>> services();

    /** The same, with one part for each kernel that keeps names, so that none waits for another. */
    Promise<List<Promise<List<String>>>> servicesByKernel();

    WorkerDesk joinService(String name);

    Promise<List<Directory.Entry>> list(String prefix, String after, int limit, String caller);

    Promise<Void> end(String name, String caller);

    /** The result is the vat's entry, once it runs in its new kernel. If that fails, it goes on where it was. */
    Promise<Directory.Entry> move(Move move);

    /** The kernel that has the caller's lasting session of this name. If none has, it is opened in the one that is asked. */
    Promise<Integer> claimSession(String name);

    /**
     * Sends a vat a chain of messages, each to the result of the last, unless the caller's holder has used the key within
     * its lifetime. Then the result is that of the first time. It is for callers who have no session to keep their keys.
     *
     * @param fingerprint digests of the request, between spaces. It fails with {@code KeyReused} if the key's first
     *     request had none of them.
     */
    Promise<Keyed> callOnce(String key, String fingerprint, String vat, List<Packed> messages);

    /**
     * As {@link #callOnce} for each of several keys of one shard. It answers once the calls of the new keys have ended, with
     * plain data where it can, which a session need not save before its client sees it. It needs cluster version 6.
     */
    Promise<List<Reply>> postOnce(List<Post> posts);

    /** What {@link #callOnce} gave for a key of the caller's holder, or empty until its last call has an outcome.
     * It sends nothing, and fails with {@code NoSuchKey} if there is none. */
    Promise<Optional<Keyed>> resultsOfKey(String key);

    /** Says that a caller has been given the failure of {@link #callOnce}. Otherwise that is listed when its key expires. */
    void failureShown(String key);

    /** Whether the caller's holder has a key of {@link #callOnce}, or may have had it in a kernel that is lost. */
    Promise<Boolean> mayHaveUsed(String key);

    /** Whether the saved outcome of such a key is a failure of this type whose certainty is unknown. Every attempt then gets it. */
    Promise<Boolean> hasEndedUnknown(String key, String failureType);

    /**
     * Keeps references for the caller's holder, under their names, for as long as a key lasts. It is
     * for callers who have no session to hold them. The result has the {@linkplain ShownNames mark} of each name.
     */
    Promise<Map<String, Long>> keepShown(Map<String, Remote> references);

    /** A reference that {@link #keepShown} has kept for the caller's holder, by its name with its mark. */
    Remote shown(String name);

    /** The cluster's time, by which a command dates its JSON. */
    Promise<Long> nowMillis();

    /** Tickets of the caller's own kernel, for the caller's holder. They last as long as a key, but from one to ten minutes. */
    Promise<List<Ticket>> newTickets(int count);

    /** For each of one kernel's tickets: true the first time, and false once it is used or out of date. */
    Promise<List<Boolean>> useTickets(int kernel, List<Ticket> tickets);

    /**
     * Checks a jar and stores it. The result comes once every kernel that runs the program has switched to it.
     *
     * @param reach the names of other programs' vats that its vats may use. If empty, they stay as they were.
     */
    Promise<ProgramInfo> deploy(String program, byte[] jar, Intent intent, Optional<List<String>> reach);

    /** As {@link #deploy}, with what the deployer vouches for. */
    Promise<ProgramInfo> deployWith(
            String program, byte[] jar, Intent intent, Optional<List<String>> reach, DeployOptions options);

    /**
     * Upgrades only some of a program's vats, if the two versions can read each other's messages. To deploy that jar then upgrades the
     * rest, and a rollback takes these back. It needs cluster version 6.
     */
    Promise<ProgramInfo> upgradeOnly(String program, byte[] jar, TrialRequest request);

    /** Fails as {@link #deployWith} would, and changes nothing. */
    Promise<Void> check(String program, byte[] jar, Intent intent, Optional<DeployOptions> options);

    /**
     * Returns to an earlier version: by default, the one that was running before this one. It fails with
     * {@code RollbackWouldPark} if that lacks a component or a form of a saved record.
     */
    Promise<ProgramInfo> rollBack(String program, Optional<Integer> version);

    /** As {@link #rollBack}, though turns that meet such a record are then parked. It needs cluster version 6. */
    Promise<ProgramInfo> rollBackParking(String program, Optional<Integer> version);

    Promise<List<ProgramInfo>> programs();

    /** Oldest first. */
    Promise<List<ProgramVersion>> versions(String program);

    /** Drops all versions but the newest {@code keep}, the running one and the one that ran before it. */
    Promise<Void> prune(String program, int keep);

    /**
     * Has every kernel give the names of its vats, sessions and programs to the heirs of abandoned shards. Its result is
     * what an operator must be told.
     *
     * @param heirs for each shard, the kernel that it goes to, or a negative number if it stays
     */
    Promise<List<String>> relist(List<Integer> heirs);

    /**
     * Keeps {@code KeyLost} from ending, since some requests of abandoned kernels have not finished, or lets it end a key's
     * lifetime from now. It does not undo {@link #forgetLostKeys}.
     */
    Promise<Void> holdLostKeys(boolean isHeld);

    /** As {@link #holdLostKeys}, for sessions' names alone. They are refused while either says so. */
    Promise<Void> holdLostSessions(boolean isHeld);

    /** Stops refusing, with {@code KeyLost}, the keys and sessions that abandoned kernels may have had. */
    Promise<Void> forgetLostKeys();

    /** Makes a round, unless the same one has that name. It calls no vat yet. This and the next three need cluster version 6. */
    Promise<Void> openRound(RoundRequest request);

    /** Sends a round's message to up to {@code count} more vats, and does not wait for their answers. */
    Promise<RoundProgress> advanceRound(String name, int count);

    /** Some of those whose vats' names come after this one, or none if there are no more. */
    Promise<List<RoundProgress.Straggler>> stragglers(String round, String after);

    /** Those of each shard. */
    Promise<List<Promise<List<RoundProgress>>>> rounds();

    /** A service that reads a topic. */
    record Subscription(String topic, String subscriber) {}

    /** Adds a subscriber, or removes it. The answer comes once every kernel that has the topic's entries knows. */
    Promise<Void> changeSubscriber(String topic, String subscriber, boolean isWanted);

    /** Those of each shard. */
    Promise<List<Promise<List<Subscription>>>> subscriptions();

    /** The first turns that were recorded under a key, or those after an earlier page. */
    Promise<Story> history(String key, Optional<Cursor> rest);
}
