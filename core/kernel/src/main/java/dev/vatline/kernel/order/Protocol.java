package dev.vatline.kernel.order;

import dev.vatline.kernel.Settings;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.link.Abandonments;
import dev.vatline.kernel.link.Aliases;
import dev.vatline.kernel.link.EndClock;
import dev.vatline.kernel.link.Gate;
import dev.vatline.kernel.link.Links;
import dev.vatline.kernel.link.NamedRequests;
import dev.vatline.kernel.link.Seams;
import dev.vatline.kernel.store.Alarms;
import dev.vatline.kernel.store.RunQueue;
import dev.vatline.kernel.store.Store;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The parts of the ordering protocol, wired together. Each uses only those that are made before it. */
public final class Protocol {
    public final Abandonments abandonments;
    public final Aliases aliases;
    public final Links links;
    public final Seams seams;
    public final HostCallers hostCallers;
    public final EndClock endClock;
    public final NamedRequests namedRequests;
    public final Homes homes;
    public final Exports exports;
    final Handles handles;
    public final CLists clists;
    public final KinSweep kinSweep;
    final LateCharges lateCharges;
    public final Transit transit;
    final Packing packing;
    public final UnseenResults unseen;
    final Pruning pruning;
    public final Shortening shortening;
    public final SpareWatches spareWatches;
    public final Adoption adoption;
    public final Retirement retirement;
    public final Places places;
    public final TracedCalls traced = new TracedCalls();
    public final ChainHops chainHops = new ChainHops();
    public final Replies replies;
    public final Connections connections;
    public final Forwarding forwarding;
    public final CallIds callIds;
    public final Sending sending;
    public final StepResults stepResults;
    final KeptAnswers keptAnswers;
    public final LostFrames lostFrames;
    public final Handover handover;
    final MovedVatRelay detours;
    public final Router router;
    public final Repairing repairing;
    public final HeapClaims heapClaims;

    public Protocol(
            Store store,
            Settings settings,
            RunQueue agenda,
            Alarms alarms,
            Mailboxes mailboxes,
            Consumer<MoveFrame> moves,
            Supplier<FailureList> failures,
            BooleanSupplier isRestored) {
        abandonments = new Abandonments(store);
        aliases = new Aliases(store, abandonments);
        homes = new Homes(store, mailboxes, abandonments, aliases);
        exports = new Exports(store, homes, mailboxes);
        seams = new Seams(store, agenda);
        hostCallers = new HostCallers(store, agenda, alarms, mailboxes);
        namedRequests = new NamedRequests(store, agenda);
        Gate gate = new Gate(
                store, exports::nextKernel, hostCallers::holdsBack, namedRequests, agenda, seams, abandonments);
        endClock = new EndClock(store);
        links = new Links(
                store, settings, gate, abandonments, aliases, agenda, () -> agenda.size() + mailboxes.runnableMail());

        heapClaims = new HeapClaims(store, settings.caps(), agenda, alarms);
        gate.lacksHeap = heapClaims::putsOff;
        handles = new Handles(store, links, abandonments, aliases, homes, exports);
        clists = new CLists(store, links, handles);
        lateCharges = new LateCharges(store, settings.caps(), links);
        OldKin oldKin = new OldKin(store);
        kinSweep = new KinSweep(store, oldKin, clists, homes, abandonments);
        transit = new Transit(store, settings.caps(), handles, oldKin, lateCharges);
        unseen = new UnseenResults(links, handles, failures);
        packing = new Packing(store, handles, clists, transit, unseen);
        pruning = new Pruning(store, links, homes, clists, abandonments);
        shortening = new Shortening(exports, handles, clists, transit, mailboxes, unseen, pruning);
        Loops loops = new Loops(clists, settings.caps().turnReferences() / 4);
        spareWatches = new SpareWatches(store, alarms, links, clists);
        adoption = new Adoption(store.kernel(), handles, clists, transit, shortening, loops, spareWatches);
        retirement = new Retirement(
                store,
                agenda,
                links,
                abandonments,
                homes,
                handles,
                clists,
                shortening,
                loops,
                unseen,
                spareWatches,
                kinSweep);
        places = new Places(store, agenda, alarms, exports, handles, clists, transit, adoption, failures, abandonments);
        replies = new Replies(
                store,
                links,
                homes,
                exports,
                handles,
                clists,
                lateCharges,
                transit,
                packing,
                places,
                traced,
                failures,
                isRestored);
        connections = new Connections(store, settings.caps(), alarms, links, places, homes, mailboxes, hostCallers);
        Relay relay = new Relay(
                store,
                links,
                handles,
                lateCharges,
                transit,
                places,
                replies,
                new Convoys(store, settings.convoyMessages()));
        forwarding = new Forwarding(
                store,
                agenda,
                alarms,
                links,
                handles,
                transit,
                packing,
                places,
                replies,
                relay,
                chainHops,
                retirement,
                unseen,
                pruning,
                heapClaims);
        callIds = new CallIds(store);
        sending = new Sending(store.kernel(), this, relay);
        stepResults = new StepResults(store.kernel(), exports, places, clists);
        keptAnswers = new KeptAnswers(store, links, abandonments, transit);
        lostFrames = new LostFrames(links, abandonments, transit, places, replies, keptAnswers);
        handover = new Handover(links, homes, transit, relay);
        detours = new MovedVatRelay(store.kernel(), gate, this, relay);
        router = new Router(store, detours, moves, links, gate, seams, this, forwarding, mailboxes);
        repairing = new Repairing(store, agenda, this);
    }
}
