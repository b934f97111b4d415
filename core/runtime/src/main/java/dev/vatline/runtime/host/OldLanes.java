package dev.vatline.runtime.host;

import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.runtime.service.OldLanePage;
import dev.vatline.wire.Act;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The last step of the raise to cluster version 7, which gives every reference to a lane object of version 5 its kin: see
 * journal/design/lanes.md. The host of the first shard waits until no kernel makes such objects, has every shard tell every kernel of
 * them, and waits until those have swept their c-lists. Doing any of it twice changes nothing, so any failure begins it again.
 *
 * @param jobs has one row at that host, which is empty once the job is done
 */
record OldLanes(Table<String, Optional<Promise<Void>>> jobs, Table<String, Shard.Listing> vats, Hosts hosts)
        implements Calls.OfOldLanes, Steps.OfOldLanes {
    private static final Duration BETWEEN_PAGES = Duration.ofMillis(20);
    private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
    private static final int PAGE_ROWS = 1000;

    @Override
    public void finishRaise() {
        askToRelate();
    }

    @Override
    public void askToRelate() {
        Promise<Void> job = hosts.at(hosts.topology().kernelOfShard(0)).relateOldLanes();
        hosts.after(job).oldLanesRelated(job);
    }

    @Override
    public void oldLanesRelated(Promise<Void> job) {
        if (job.failure().isEmpty()) {
            hosts.scope().add(new Act.EndRaise(), 0);
        } else {
            hosts.after(BETWEEN_TRIES).askToRelate();
        }
    }

    @Override
    public Promise<Void> relateOldLanes() {
        Optional<Promise<Void>> known = jobs.get("");
        if (known != null
                && known.flatMap(job -> job.isSettled() ? job.failure() : Optional.empty())
                        .isEmpty()) {
            return known.orElseGet(Promise::done);
        }
        List<Promise<Integer>> raised = hosts.askEveryKernel(Host::sweepKin);
        Promise<Void> job = hosts.after(raised).kernelsRaised(changesOfKernels(), raised);
        jobs.put("", Optional.of(job));
        return job;
    }

    @Override
    public Promise<Void> kernelsRaised(int changes, List<Promise<Integer>> raised) {
        requireSame(changes, raised);
        List<Promise<Void>> told = hosts.askEveryShard(host -> host.tellOldLanes(""));
        return hosts.after(told).kernelsTold(changes, told);
    }

    @Override
    public Promise<Void> kernelsTold(int changes, List<Promise<Void>> told) {
        told.forEach(Promise::get);
        List<Promise<Integer>> swept = hosts.askEveryKernel(Host::sweepKin);
        return hosts.after(swept).kernelsSwept(changes, swept);
    }

    @Override
    public Promise<Void> kernelsSwept(int changes, List<Promise<Integer>> swept) {
        requireSame(changes, swept);
        jobs.put("", Optional.empty());
        return Promise.done();
    }

    @Override
    public Promise<Integer> sweepKin() {
        return sweepKinPage(BETWEEN_PAGES);
    }

    /** This node may hear of the raise much later, and a lost shard's services are listed again only by the repairs. */
    @Override
    public Promise<Integer> sweepKinPage(Duration wait) {
        if (hosts.topology().clusterVersion() < Versions.V7 || hosts.topology().isRepairing()) {
            return hosts.after(wait).sweepKinPage(Collections.min(List.of(wait.multipliedBy(2), LONGEST_WAIT)));
        } else if (hosts.scope().delivery().hasSweptKin()) {
            return Promise.of(changesOfKernels());
        }
        hosts.scope().add(new Act.SweepKin(), 0);
        return hosts.after(BETWEEN_PAGES).sweepKinPage(BETWEEN_PAGES);
    }

    /** A service is among the shard's vats before it is among its services, and may have made a lane meanwhile. */
    @Override
    public Promise<Void> tellOldLanes(String after) {
        Table.Page<String, Shard.Listing> page = vats.read(vats.range(after, null), PAGE_ROWS);
        for (Table.Row<String, Shard.Listing> row : page.rows()) {
            if (row.value().isService() && !row.key().equals(after)) {
                return tellOf(row.key(), 0);
            }
        }
        return page.hasMore()
                ? hosts.at(hosts.ownKernel()).tellOldLanes(page.rows().getLast().key())
                : Promise.done();
    }

    private Promise<Void> tellOf(String service, long after) {
        Shard.Listing listing = vats.get(service);
        if (listing == null || !listing.isService()) {
            return tellOldLanes(service);
        }
        Promise<OldLanePage> page = listing.service().oldLanes(after);
        return hosts.after(page).oldLanesListed(service, page);
    }

    @Override
    public Promise<Void> oldLanesListed(String service, Promise<OldLanePage> listed) {
        OldLanePage page = listed.get();
        if (page.lanes().isEmpty()) {
            return oldLanesLearned(service, page.last(), List.of());
        }
        List<Promise<Void>> learned = hosts.askEveryKernel(host -> host.learnOldLanes(page.lanes()));
        return hosts.after(learned).oldLanesLearned(service, page.last(), learned);
    }

    @Override
    public Promise<Void> oldLanesLearned(String service, Optional<Long> last, List<Promise<Void>> learned) {
        learned.forEach(Promise::get);
        return last.isPresent() ? tellOf(service, last.get()) : tellOldLanes(service);
    }

    @Override
    public Promise<Void> learnOldLanes(List<OldLanePage.OldLane> lanes) {
        lanes.forEach(lane -> hosts.scope().add(new Act.LearnKin(lane.object(), lane.kin(), lane.home()), 0));
        return Promise.done();
    }

    /** It rises whenever a kernel is added or abandoned. */
    private int changesOfKernels() {
        return 2 * hosts.topology().regions().size() - (int) hosts.liveKernels().count();
    }

    private static void requireSame(int changes, List<Promise<Integer>> seen) {
        if (seen.stream().anyMatch(it -> it.get() != changes)) {
            throw new Refusal("the cluster's kernels have changed");
        }
    }
}
