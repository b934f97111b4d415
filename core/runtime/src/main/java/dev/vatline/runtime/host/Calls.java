package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.runtime.program.RecordHistory;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.service.OldLanePage;
import dev.vatline.runtime.service.Service;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.values.Packed;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Intent;
import dev.vatline.values.directory.FrontDesk.Keyed;
import dev.vatline.values.directory.FrontDesk.Ticket;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.Order;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.ProgramVersion;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.values.directory.TrialRequest;
import dev.vatline.values.topic.Batch;
import dev.vatline.values.topic.Story;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What hosts alone may ask of a {@link Host}, by the part that answers. Messages are saved under these names. */
interface Calls {
    interface OfReception {
        /** From its own kernel, which wants no answer and no record of a refusal. */
        void rebalance(String name, int kernel);

        /** From its own kernel, which has just made a change for an operator. */
        void audit(String who, String action, String subject, String detail);
    }

    interface OfAuditCopies {
        /** From its own kernel, which has been given an entry of another group. It is safe to repeat. */
        void auditCopy(long timeMillis, String who, String action, String subject, String detail, String outcome);

        /** From another host, for a change that waits for its entry's second copy. It needs cluster version 6. */
        Promise<Void> keepAuditCopy(AuditEntry entry);
    }

    /** At the name's shard. */
    interface OfShard {
        Remote find(String name, Reach reach);

        Remote findLane(String name, String lane, Reach reach);

        /** {@code beside} is the kernel of the vat that the new one goes beside. */
        Remote register(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside);

        /** As {@link #register}, for an order that names no program and is from no class-path vat. */
        Remote registerAdopted(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside);

        /** Its vat's kernel, or a negative number. */
        Promise<Integer> locate(String name);

        Promise<Void> unregister(String name, Reach reach);

        /** At every shard. */
        Promise<List<Directory.Entry>> listShard(String prefix, String after, int limit, Reach reach);
    }

    /** At the name's shard, from cluster version 7. As in {@link OfShard}, but a request for a free name waits. */
    interface OfMisses {
        Remote findFor(String name, String lane, Reach reach, Optional<Asker> asker);

        Promise<Integer> locateFor(String name, Optional<Asker> asker);

        Remote registerFor(
                Order order,
                boolean mayExist,
                Reach reach,
                Optional<Promise<Integer>> beside,
                boolean isAdopted,
                Optional<Asker> creator,
                Stamp stamp);

        Promise<Void> addServiceFor(Order order, Optional<Asker> creator, Stamp stamp);
    }

    /** At the name's shard, from cluster version 7. */
    interface OfStampedChanges {
        Promise<Void> unregisterFor(String name, Reach reach, Stamp stamp);
    }

    /** From cluster version 7. */
    interface OfCreationSearch {
        /** The findings are those of the name's whole batch. */
        Promise<CreationSearch.Findings> gatherName(String name);
    }

    /** From cluster version 7. */
    interface OfCreationsUnderWay {
        /** At every kernel. Any other creation of these names that it has sent has reached its shard. */
        Promise<CreationSearch.Findings> creationsAmong(List<String> names);

        /** From the host itself. */
        Promise<CreationSearch.Findings> creationsPastGate(List<String> names, List<String> atGate);

        /** At a kernel that has a creation of the name under way. */
        Promise<Void> whenPassedOn(String name);

        /** At a shard, behind the caller's earlier requests. */
        Promise<Void> confirmArrival();

        /** From a moved vat, behind its creation. The result comes from the name's shard. */
        Promise<Void> reachShard(String name);

        /** From a moved vat, at the kernel that it is in. */
        void expectCreation(String name, Promise<Void> arrival);
    }

    /** At the name's shard, from cluster version 7. */
    interface OfHeldVats {
        /** From the builder of a vat that is paused before its constructor has run, and ahead of that builder's answer. */
        Promise<Void> holdVat(String name, Remote root, int kernel);

        /** Ends such a vat wherever it is, since its constructor has failed. */
        Promise<Void> discardVat(String name, Remote root);
    }

    /** At the name's shard. */
    interface OfServiceNames {
        Promise<Void> addService(Order order);

        Service findService(String name);

        /** At every shard. */
        Promise<List<String>> listServicesOfShard();
    }

    /** They need cluster version 7. */
    interface OfOldLanes {
        /** From the host's own kernel. */
        void finishRaise();

        /** At the first shard. */
        Promise<Void> relateOldLanes();

        /** At every shard, for the services with later names. */
        Promise<Void> tellOldLanes(String after);

        /** At every kernel. */
        Promise<Void> learnOldLanes(List<OldLanePage.OldLane> lanes);

        /** At every kernel. The result says how many kernels it knows to have been added or abandoned. */
        Promise<Integer> sweepKin();
    }

    /** They need cluster version 6. */
    interface OfWhereabouts {
        Promise<Optional<Whereabouts.Place>> placeOf(String name);

        Remote findHere(String name, long root);
    }

    interface OfNeighbours {
        /** At the name's shard: whether its vat waits to be built beside {@code origin}'s, directly or through others. */
        Promise<Boolean> leadsTo(String origin, String name, String passed, int hops);
    }

    interface OfRelocation {
        /** At the name's shard. */
        Promise<Directory.Entry> relocate(Move move, Reach reach);
    }

    interface OfBuilder {
        /** At the kernel that gets the vat. */
        Remote build(Order order);

        /** At the kernel that a vat is about to move to. */
        Promise<Void> prepareFor(String program);

        /** At the kernel that has the vat. */
        Promise<Void> dispatch(Remote root, int kernel);

        /** At the kernel that has the vat. */
        Promise<Void> demolish(Remote root);

        /** At a kernel that runs the program. */
        Promise<Void> install(
                String program,
                String current,
                Optional<String> staged,
                List<String> reach,
                List<byte[]> jars,
                Optional<Set<String>> doubtful,
                Optional<Set<String>> judged,
                Optional<RecordHistory> records);

        /** The same. It is sent from cluster version 6. */
        Promise<Void> installWithTrials(String program, Installation installation, Trials trials, List<byte[]> jars);
    }

    interface OfAdopting {
        /** At every kernel. The result is what that kernel was told first. */
        Promise<AdoptedClasses> adopt(AdoptedClasses classes);

        /** At the kernel that an adopted vat is about to move to. That kernel may be newer than the adoption. */
        Promise<Void> prepareForAdopted(AdoptedClasses classes);
    }

    interface OfSessionNames {
        /** At the shard of the session's name. */
        Promise<Integer> holdSession(String holder, String name, int kernel);

        /** At the kernel that the shard has chosen for it. */
        Promise<Void> openSession(String holder, String name, long claim);

        /** From a host's own kernel, with the latest claim that the session had. */
        void sessionEnded(String holder, String name, long claim);

        /** At the shard of the session's name. */
        Promise<Void> freeSession(String holder, String name, long claim);

        Promise<List<String>> inheritSession(String holder, String name, int kernel);
    }

    /** At the key's shard. */
    interface OfKeyedCalls {
        Promise<Keyed> callVatUnlessKnown(KeyedCalls.Key key, String fingerprint, String vat, List<Packed> messages);

        /** Only formats 1 to 3 sent this. They looked the vat up for every attempt. */
        Promise<Keyed> callUnlessKnown(KeyedCalls.Key key, String fingerprint, Remote target, List<Packed> messages);

        Promise<Optional<Keyed>> findKey(KeyedCalls.Key key);

        void noteFailureShown(KeyedCalls.Key key);

        Promise<Boolean> mayHaveHad(KeyedCalls.Key key);

        Promise<Boolean> keepsUnknown(KeyedCalls.Key key, String failureType);

        /** At the key's shard, which knows whether a token with more names made an earlier attempt. */
        Promise<Keyed> refuseKey(KeyedCalls.Key key, String vat);
    }

    /** At the keys' shard. They need cluster version 6. */
    interface OfPostReplies {
        Promise<List<FrontDesk.Reply>> startPosts(List<PostReplies.Checked> posts);

        /** From itself, so that each large result travels alone. */
        Promise<Keyed> resultsOfUsedKey(KeyedCalls.Key key, String fingerprint);
    }

    interface OfLostKeys {
        /** At every shard. */
        Promise<Void> forgetLostKeysOfShard();

        /** At every kernel. */
        Promise<Void> holdOwnLostKeys(boolean isHeld);

        /** At every kernel. */
        Promise<Void> holdOwnLostSessions(boolean isHeld);
    }

    interface OfShownReferences {
        /** At the shard of the references' names. */
        Promise<Map<String, Long>> keepShownOfShard(String holder, Map<String, Remote> references);

        /** At the name's shard. */
        Remote findShown(ShownReferences.Key key);
    }

    interface OfTickets {
        /** At the ticket's kernel. */
        Promise<List<Boolean>> takeTickets(String holder, List<Ticket> tickets);

        /** Only format 3 sent this. */
        Promise<Boolean> takeTicket(String holder, long number);
    }

    /** At the program's shard. */
    interface OfReleases {
        Promise<ProgramInfo> release(
                String program,
                byte[] jar,
                Intent intent,
                Optional<List<String>> reach,
                Optional<DeployOptions> options);

        Promise<Void> checkRelease(String program, byte[] jar, Intent intent, Optional<DeployOptions> options);

        Promise<ProgramInfo> revert(String program, Optional<Integer> version);

        /** The same for a caller who may not make trusted code run. */
        Promise<ProgramInfo> revertToIsolated(String program, Optional<Integer> version);

        /** Either of those, though turns may then be parked. It is sent from cluster version 6. */
        Promise<ProgramInfo> revertParking(String program, Optional<Integer> version, boolean mayBeTrusted);

        /** Sends it to a kernel, now and whenever it changes. */
        Promise<Void> subscribe(String program, int kernel);
    }

    interface OfTrialReleases {
        /** At the program's shard, from cluster version 6. */
        Promise<ProgramInfo> releaseTrial(String program, byte[] jar, TrialRequest request);
    }

    interface OfRegistry {
        /** At every shard. */
        Promise<List<ProgramInfo>> listProgramsOfShard();

        /** At the program's shard: sends its present state to one kernel. */
        Promise<Void> push(String program, int kernel, boolean withJars);

        Promise<List<String>> inheritHistory(String program, Schema history);

        /** At a kernel that runs the program, which keeps it in case the program's shard is lost. */
        Promise<Void> keepHistory(String program, Schema history);
    }

    /** At the shard of a round's name, from cluster version 6. */
    interface OfRounds {
        Promise<Void> openOwnRound(RoundRequest request);

        Promise<RoundProgress> advanceOwnRound(String name, int count);

        Promise<List<RoundProgress.Straggler>> stragglersOfOwnRound(String name, String after);

        /** At every shard. */
        Promise<List<RoundProgress>> listRoundsOfShard();

        /** At every kernel. Returns the first keeper that it was told of. */
        Promise<Integer> noteKeeperOfRound(String name, int kernel);
    }

    interface OfStoredVersions {
        /** At the program's shard, as are the next two. */
        Promise<List<ProgramVersion>> listVersions(String program);

        Promise<Void> pruneVersions(String program, int keep);

        void dropEverywhere(String program, String digest);

        /** Deletes this kernel's copy of a jar, unless a program still needs it. */
        void dropJar(String digest);
    }

    interface OfRelisting {
        /** At every kernel. This and the next four are parts of {@link FrontDesk#relist}. */
        Promise<List<String>> relistOwn(List<Integer> heirs);

        Promise<List<String>> relistVats(List<Integer> heirs, long afterId);

        Promise<List<String>> relistProgram(String program, int heir);

        Promise<List<String>> unlistLost(String from);

        Promise<List<String>> endLostChanges(List<Integer> heirs);

        /** At the heir of the name's shard, as is each call that is named so. */
        Promise<List<String>> inheritVat(String name, Remote root, String program, String className, int kernel);

        Promise<List<String>> inheritProgram(String program, int kernel, Installation installation, byte[] jar);
    }

    interface OfCallerSwitch {
        /** At every kernel. The methods of its programs that share one of these. If those are listed, it first waits to hear so. From cluster version 6 on. */
        Promise<Set<String>> methodsLeadingTo(Set<String> methods, boolean asks, boolean areListed);
    }

    /** At the topic's shard. These and the feeder's are sent from cluster version 6. */
    interface OfSubscriptions {
        Promise<Void> setSubscription(String topic, String subscriber, boolean isWanted);

        /** Sends a kernel the topic's subscribers, now and whenever they change. */
        Promise<Void> followTopic(String topic, int kernel, long leastEdition);

        Promise<List<String>> inheritTopic(String topic, Set<String> subscribers, int kernel, long edition);

        /** At every shard. */
        Promise<List<FrontDesk.Subscription>> listSubscriptionsOfShard();
    }

    interface OfTopicFeeder {
        /** From its own kernel, which has entries that a subscriber waits for, or more to delete. */
        void offerEntries(String topic);

        Promise<Void> setSubscribers(String topic, Set<String> subscribers, long edition);
    }

    /** At the shard of a story's key, from cluster version 6. */
    interface OfHistoryIndex {
        Promise<Void> keepTurns(Batch batch);

        Promise<Story> readStory(String key, Optional<Cursor> rest);
    }
}
