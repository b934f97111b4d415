package dev.vatline.runtime.host;

import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.kernel.frame.Stamp;
import dev.vatline.runtime.program.Schema;
import dev.vatline.runtime.service.OldLanePage;
import dev.vatline.runtime.service.Service;
import dev.vatline.runtime.vat.AdoptedClasses;
import dev.vatline.values.directory.AuditRetention;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.Order;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.values.directory.TrialRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The {@link HostSteps}, by the part that runs them. They are saved under these names. */
interface Steps {
    interface OfReception {
        Promise<List<Directory.Entry>> mergeEntries(List<Promise<List<Directory.Entry>>> parts, PageOfNames page);

        Promise<List<ProgramInfo>> mergePrograms(List<Promise<List<ProgramInfo>>> parts);

        Promise<Void> allKept(List<Promise<Void>> parts);

        void rebalanced();
    }

    /** From cluster version 7. */
    interface OfAwaitedShards {
        void lookForHeir(int shard);

        void heirReached(int shard);
    }

    interface OfAuditLog {
        Promise<ProgramInfo> auditProgram(AuditRetention.Key entry, Promise<ProgramInfo> result);

        Promise<Void> auditEnd(AuditRetention.Key entry, Promise<Void> result);

        Promise<Directory.Entry> auditMove(AuditRetention.Key entry, Promise<Directory.Entry> result);

        Promise<Void> auditCopied(AuditRetention.Key entry, List<Promise<Void>> copies);
    }

    interface OfShard {
        Remote findNow(String name, Reach reach);

        Remote findLaneNow(String name, String lane, Reach reach);

        Remote rootNow(String name, Reach reach);

        Remote registerNow(Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside);

        Remote registered(String name, Promise<Remote> built);

        Promise<Void> unregisterBuilt(String name, Reach reach);

        Promise<Void> unregistered(String name, Promise<Void> demolished);

        Promise<List<Directory.Entry>> describeNow(String name);

        Promise<Integer> located(Promise<List<Directory.Entry>> entry);

        void leftQueue(String name);

        Promise<List<Directory.Entry>> goOnListing(ShardListing listing);
    }

    /** From cluster version 7. */
    interface OfHeldVats {
        Promise<Void> discardVat(String name, Remote root);

        void cancelIfEnded(String name);

        Promise<List<Directory.Entry>> describeOrWait(String name, Promise<List<Directory.Entry>> queued);

        Promise<Integer> locateOrWait(String name, Promise<List<Directory.Entry>> queued);
    }

    /** From cluster version 7. */
    interface OfStampedChanges {
        Remote registerStamped(
                Order order, boolean mayExist, Reach reach, Optional<Promise<Integer>> beside, Stamp stamp);

        Promise<Void> unregisterStamped(String name, Reach reach, Stamp stamp);
    }

    interface OfServiceNames {
        Promise<Void> serviceAdded(String name, Promise<Remote> root);

        Service findServiceNow(String name);
    }

    interface OfOldLanes {
        void askToRelate();

        void oldLanesRelated(Promise<Void> job);

        Promise<Void> kernelsRaised(int changes, List<Promise<Integer>> raised);

        Promise<Void> kernelsTold(int changes, List<Promise<Void>> told);

        Promise<Void> kernelsSwept(int changes, List<Promise<Integer>> swept);

        Promise<Integer> sweepKinPage(Duration wait);

        Promise<Void> oldLanesListed(String service, Promise<OldLanePage> listed);

        Promise<Void> oldLanesLearned(String service, Optional<Long> last, List<Promise<Void>> learned);
    }

    interface OfWhereabouts {
        void notePlace(String name, Promise<Optional<Whereabouts.Place>> answer);
    }

    interface OfMisses {
        Remote awaitCreation(Misses.Miss miss, Promise<Boolean> searched, Promise<Optional<Misses.Creation>> creation);

        Remote answerMiss(Misses.Miss miss, Promise<Boolean> searched, Promise<Optional<Misses.Creation>> creation);

        Promise<Void> lineEnded();

        void leftLine(String name);
    }

    interface OfCreationSearch {
        Promise<Boolean> nameSearched(
                String name, Promise<Optional<Misses.Creation>> creation, CreationSearch.Question question);

        Promise<Boolean> searchAgain(String name, Promise<Optional<Misses.Creation>> creation);

        Promise<CreationSearch.Findings> askKernels(long id);

        Promise<CreationSearch.Findings> kernelsAsked(List<CreationSearch.Question> questions, boolean wereAllAsked);

        void silenceEnded(int kernel);
    }

    interface OfCreationsUnderWay {
        void creationArrived(String name);

        Promise<CreationSearch.Findings> shardsReached(List<CreationSearch.Sighting> sightings, List<Remote> arrivals);

        void arrivalConfirmed(int shard, long last);

        Promise<Void> lookForCreation(String name);
    }

    interface OfPatience {
        Promise<Void> outwait(List<Remote> promises, int seconds);
    }

    interface OfNeighbours {
        Remote lookForNeighbour(Promise<Integer> kernel, Order order, Optional<Promise<Boolean>> isInRing);
    }

    interface OfRelocation {
        Promise<Directory.Entry> startMove(Move move, Promise<Remote> root);

        Promise<Directory.Entry> chooseAgain(Move move);

        Promise<Directory.Entry> sendVat(String name, int target, Promise<Void> prepared, Optional<Move> request);

        Promise<Directory.Entry> finishMove(String name, int target, Promise<Void> moved, Optional<Move> request);
    }

    interface OfBuilder {
        Remote fetchedForAnother(Order order, int asker);

        Remote fetchedFor(Order order, Promise<Void> program, int asker);

        Remote constructedAs(String name, Remote root, Promise<Remote> construction);

        /** This and the next two are saved only from cluster version 7. */
        Remote watchConstructor(String name, Remote root, Promise<Remote> construction, int asker);

        Remote constructedAfterPause(String name, Remote root, Promise<Remote> construction);

        Remote discarded(String name, Remote root, Promise<Remote> construction, Promise<Void> discard);

        Promise<Void> prepared(String program, Promise<Void> fetch);
    }

    interface OfAdopting {
        Promise<ProgramInfo> adoptEverywhere(Promise<AdoptedClasses> agreed, ProgramInfo program);

        Promise<ProgramInfo> adoptedEverywhere(List<Promise<AdoptedClasses>> parts, ProgramInfo program);

        Promise<AdoptedClasses> adoptFetched(AdoptedClasses classes, Promise<Void> fetch);

        Promise<Void> preparedForAdopted(Promise<AdoptedClasses> adopted);
    }

    interface OfSessionNames {
        /** Waiting for this keeps an abandoned kernel's failure off the operator's list. Nothing is left to open or free there. */
        void sessionNoted();
    }

    interface OfAnsweredKeys {

        void sweepKeys();
    }

    interface OfKeyedCalls {
        void keyAnswered(KeyedCalls.Key key);

        /** Waiting for this counts as a look at the lookup of a retry, which has no other use. */
        void lookedUpAgain();

        void forgetKey(KeyedCalls.Key key);

        Promise<Void> reportUnshown(KeyedCalls.Key key, Promise<Object> result);
    }

    interface OfPostReplies {
        Promise<List<FrontDesk.Reply>> replyToPosts(List<PostReplies.Taken> posts);
    }

    interface OfShownReferences {
        Promise<Map<String, Long>> joinMarks(List<Promise<Map<String, Long>>> parts);

        void forgetShown(ShownReferences.Key key);
    }

    interface OfTickets {
        void forgetTicket(long number);
    }

    interface OfLoading {
        Promise<Void> awaitLoaded(List<String> digests);

        void passedGate(String program);
    }

    interface OfSchemaHistory {
        Promise<Void> addVersion(String program, int version, Schema earlier);
    }

    interface OfReleases {
        Promise<ProgramInfo> adoptReleased(Promise<ProgramInfo> released);

        Promise<ProgramInfo> revertToIsolatedNow(String program, Optional<Integer> version);

        Promise<ProgramInfo> revertParkingNow(String program, Optional<Integer> version, boolean mayBeTrusted);
    }

    interface OfTrialReleases {
        Promise<ProgramInfo> releaseTrialNow(String program, byte[] jar, TrialRequest request);
    }

    interface OfRegistry {
        Promise<ProgramInfo> releaseNow(
                String program,
                byte[] jar,
                FrontDesk.Intent intent,
                Optional<List<String>> reach,
                Optional<DeployOptions> options);

        Promise<Void> checkReleaseNow(
                String program, byte[] jar, FrontDesk.Intent intent, Optional<DeployOptions> options);

        Promise<ProgramInfo> revertNow(String program, Optional<Integer> version);

        Promise<Void> subscribeNow(String program, int kernel);

        Promise<ProgramInfo> staged(String program, List<Promise<Void>> pushes);

        Promise<ProgramInfo> unstaged(String program, String cause);

        /** This and the next are saved only from cluster version 5. */
        Promise<ProgramInfo> switchRecords(String program);

        Promise<ProgramInfo> recordsSwitched(String program, List<Promise<Void>> pushes);

        Promise<ProgramInfo> switched(String program, List<Promise<Void>> pushes);
    }

    interface OfRounds {
        Promise<Void> beginRound(RoundRequest request, List<Promise<Integer>> firstKeepers);

        Promise<RoundProgress> listAgain(String name, int count);

        Promise<RoundProgress> callPage(String name, String after, int count, Promise<List<Directory.Entry>> page);

        void roundAnswered(Rounds.Callee callee, Promise<?> result);
    }

    interface OfStoredVersions {
        Promise<Void> pruneNow(String program, int keep);
    }

    interface OfRelisting {
        Promise<List<String>> joinNotes(List<Promise<List<String>>> parts);

        Promise<List<String>> unlistEverywhere(Promise<List<String>> relisted);

        Promise<List<String>> endChangesEverywhere(Promise<List<String>> unlisted, List<Integer> heirs);

        Promise<List<String>> changesEnded();
    }

    interface OfCallerSwitch {
        Promise<Void> methodsGathered(
                Set<String> methods, boolean asks, boolean areListed, List<Promise<Set<String>>> answers);

        Promise<Void> switchCallersOn(Set<String> methods, boolean asks, int looksLeft);

        Promise<Set<String>> lookForCallers(Set<String> methods, boolean asks, int looksLeft);

        Promise<Void> callersHeard();
    }

    interface OfSubscriptions {
        Promise<Void> followTopic(String topic, int kernel, long leastEdition);
    }

    interface OfTopicFeeder {
        void batchAnswered(TopicFeeder.Sent sent, Promise<?> answer);

        void batchRested(TopicFeeder.Sent sent);

        /** From cluster version 7. */
        void batchWithdrawn(Promise<Void> answer);
    }

    interface OfHistoryIndex {
        void sweepTurns();
    }
}
