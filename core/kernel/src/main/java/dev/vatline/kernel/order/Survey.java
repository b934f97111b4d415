package dev.vatline.kernel.order;

import dev.vatline.base.Names;
import dev.vatline.base.Rows;
import dev.vatline.kernel.examine.Longs;
import dev.vatline.kernel.examine.PagedKeys;
import dev.vatline.kernel.examine.PagedNumbers;
import dev.vatline.kernel.examine.PagedRecords;
import dev.vatline.kernel.frame.Answer;
import dev.vatline.kernel.frame.Call;
import dev.vatline.kernel.frame.Charge;
import dev.vatline.kernel.frame.Copy;
import dev.vatline.kernel.frame.Frame;
import dev.vatline.kernel.frame.MoveFrame;
import dev.vatline.kernel.frame.Resolution;
import dev.vatline.kernel.frame.Watcher;
import dev.vatline.kernel.link.Abandonments.Stage;
import dev.vatline.kernel.link.Envelope;
import dev.vatline.kernel.link.Fence;
import dev.vatline.kernel.link.LinkSurvey;
import dev.vatline.kernel.link.Position;
import dev.vatline.kernel.store.Key;
import dev.vatline.kernel.store.Space;
import dev.vatline.kernel.turn.Errors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the repairs that abandoned kernels make necessary, from a consistent cut of all the others.
 *
 * <p>No survivor can tell alone. A watcher travels with the work, and weight is passed on without a word to its home. But
 * once every survivor has stopped hearing the abandoned kernels, whatever is in none of them is gone for good. So the
 * cluster runs on while it is surveyed. With nothing abandoned, a survey finds nothing.
 */
public final class Survey extends Tally {
    /**
     * What was found.
     *
     * @param repairs by kernel, in the order in which they must be made
     * @param lastBatches by kernel, for its first {@link Repair.Batch}
     * @param isLast false if another survey must follow these repairs
     * @param strandedReferences how many lanes, and references to surviving objects, are broken, and stay so
     * @param keptEntries the broken promises' entries that must stay for now, each as the repair that a later survey gives
     * @param hasLostRequests whether a survivor has yet to finish a request whose key an abandoned kernel may have kept
     * @param hasLostCallers whether one has yet to settle a result whose key a lost session may have kept
     */
    public record Findings(
            Map<Integer, List<Repair>> repairs,
            Map<Integer, Long> lastBatches,
            boolean isLast,
            long strandedReferences,
            List<Repair> keptEntries,
            boolean hasLostRequests,
            boolean hasLostCallers) {}

    private record Pin(int kernel, long ticket, boolean isTold, Repair.Unpin repair) {
        long[] pack() {
            return new long[] {kernel, ticket, isTold ? 1 : 0, repair.holder(), repair.promise()};
        }

        static Pin unpack(long[] it) {
            return new Pin((int) it[0], it[1], it[2] == 1, new Repair.Unpin(it[3], it[4]));
        }
    }

    /** A vat's lane that a loss has broken. Only a pinned entry has a ticket here. */
    private record LostLane(int kernel, long ticket, Repair.Renew repair) {
        long[] pack() {
            return new long[] {kernel, ticket, repair.holder(), repair.name()};
        }

        static LostLane unpack(long[] it) {
            return new LostLane((int) it[0], it[1], new Repair.Renew(it[2], it[3]));
        }
    }

    private static final int NOWHERE = -1;

    private final Set<Integer> abandoned;
    private final LinkSurvey links;
    private final AnswerSurvey answers;
    private final PathSurvey paths;
    private final ResolverSurvey resolvers;
    private final HomeSurvey vats;
    private final Map<Integer, Long> lastBatches = new TreeMap<>();
    private final Map<Integer, List<Repair>> repairs = new TreeMap<>();
    private final Supplier<List<Repair>> lists;
    private final PagedNumbers homes;
    private final Set<Long> endingVats = new HashSet<>();
    private final PagedKeys admittedTickets;
    private final PagedNumbers ownedTickets;
    private final PagedKeys usedTickets;
    private final Map<Repair.DropCall, Integer> keptCalls = new LinkedHashMap<>();

    /** By result: the kernel of each undone call that waits for a verdict. */
    private final Map<Long, Integer> undecidedCalls = new TreeMap<>();

    /** The results whose verdicts survivors owe or have sent. */
    private final PagedKeys verdicts;

    /** The kept calls that some row or frame will list or drop. */
    private final PagedKeys namedCalls;

    /** Each connection's whole count, as a charge at the kernel that has it. */
    private final List<Charge> counts = new ArrayList<>();

    /** The bytes of the charges that are still under way, by vat and connection, and then by kernel. */
    private final Map<Key, Map<Integer, Long>> charges = new HashMap<>();

    private final PagedRecords<Grip> grips;
    private final PagedRecords<Pin> pins;
    private final PagedRecords<LostLane> lostLanes;
    private final PagedRecords<Grip> routes;

    /** Each object, with each home that a handle has for it. Copies and forwarders too. A repair cannot change those, but the kernels that they may come to can be told where to send. */
    private final PagedKeys loose;

    /** What each kernel has been told already, by kernel and object. */
    private final Map<Key, Integer> redirects = new LinkedHashMap<>();

    /** By kernel and object: the rows that lead to objects whose makers are abandoned. Nothing else deletes them. True if one names the vat. */
    private final Map<Key, Boolean> orphans = new HashMap<>();

    /** The changes to counts that are under way, each as its receiver and its name. */
    private final PagedKeys changes;

    /** Each position that something follows, by its home. */
    private final PagedKeys followed;

    /** The same, for the handles of objects that have been let go. Their fences matter only while a relayed call may be left. */
    private final PagedKeys lingering;

    private final AwaitedFrames awaited;

    /** By name: how much those frames add to its count. */
    private final PagedNumbers addedWeight;

    private int kernel;

    /** Those who made a waiting call in a lost kernel. Nothing tells a session from a vat that kept its result. */
    private final Set<Long> callers = new HashSet<>();

    /** Whether a stand-in has yet to hear of a move. If a repair told it first, that word could come after the next move's. */
    private boolean hasLateArrivals;

    /** The birth kernels that have yet to hear that a vat has left an abandoned kernel. Until then they must keep its answers. */
    private final Set<Integer> misledKernels = new HashSet<>();

    /** Whether a frame that an abandoned kernel relayed has yet to reach its object. Its sender cannot tell. */
    private boolean hasLateRelays;

    /** Whether a frame that was relayed to an abandoned kernel has yet to be stranded. */
    private boolean hasLostRelays;

    /**
     * @param pages for all that it keeps of each promise, object and reference
     * @param lists makes the empty lists of its findings, which outlast those pages
     */
    public Survey(Set<Integer> abandoned, Longs.Pages pages, Supplier<List<Repair>> lists) {
        super(pages, false);
        this.lists = lists;
        pins = new PagedRecords<>(pages, Pin::pack, Pin::unpack);
        lostLanes = new PagedRecords<>(pages, LostLane::pack, LostLane::unpack);
        this.abandoned = abandoned;
        answers = new AnswerSurvey(pages);
        paths = new PathSurvey(abandoned, pages);
        resolvers = new ResolverSurvey(pages);
        vats = new HomeSurvey(abandoned);
        homes = new PagedNumbers(pages);
        ownedTickets = new PagedNumbers(pages);
        namedCalls = new PagedKeys(pages);
        admittedTickets = new PagedKeys(pages);
        usedTickets = new PagedKeys(pages);
        verdicts = new PagedKeys(pages);
        followed = new PagedKeys(pages);
        loose = new PagedKeys(pages);
        links = new LinkSurvey(pages);
        changes = new PagedKeys(pages);
        lingering = new PagedKeys(pages);
        awaited = new AwaitedFrames(pages);
        addedWeight = new PagedNumbers(pages);
        grips = new PagedRecords<>(pages, Grip::pack, Grip::unpack);
        routes = new PagedRecords<>(pages, Grip::pack, Grip::unpack);
    }

    /** Whether a survey reads the rows of a space. What programs have saved is most of a kernel, and is not needed. */
    public static boolean needs(byte space) {
        return space != Space.STATES.code() && space != Space.OBJECT_ROWS.code() && space != Space.EVENTS.code();
    }

    /** Reads one surviving kernel. Returns false if it has not abandoned exactly the same ones, and the survey is void. */
    public boolean read(int id, Rows rows, Consumer<Tally> readVats) {
        kernel = id;
        readVats.accept(this);
        read(rows);
        links.read(id, rows);
        vats.read(id, rows);
        lastBatches.put(id, 0L);
        Space.LAST_REPAIR.forEach(rows, (_, in) -> lastBatches.put(id, in.number()));

        Space.REDIRECTS.forEach(rows, (key, in) -> {
            int home = in.count();
            redirects.put(new Key(id, key.major()), home);
            hinted(key.major(), home);
        });
        for (Space space : List.of(Space.REDIRECTS, Space.DEPARTED_OBJECTS)) {
            space.forEach(rows, (key, _) -> {
                if (abandoned.contains(Names.maker(key.major()))) {
                    orphans.merge(new Key(id, key.major()), space == Space.DEPARTED_OBJECTS, Boolean::logicalOr);
                }
            });
        }
        Space.OLD_KIN.forEach(rows, (key, _) -> kindred(key.major()));
        Space.UNDONE_CALLS.forEach(rows, (key, _) -> {
            if (key.minor() == FailureList.KEPT) {
                undecidedCalls.put(key.major(), id);
            }
        });
        Space.KEPT_ANSWERS.forEach(
                rows, (key, in) -> answers.kept(id, key, KeptAnswers.read(in).copies()));
        Space.WATCHERS.forEach(rows, (_, in) -> paths.watcher(Watcher.read(in)));
        Space.HELD.forEach(rows, (_, in) -> paths.frame(id, Frame.read(in), true));
        Space.CONNECTIONS.forEach(rows, (key, in) -> {
            Connections.Connection row = Connections.Connection.read(in);
            counts.add(new Charge(id, key.major(), (int) key.minor(), row.undeliveredBytes));
            Long promise = row.wantingRoom.first();
            if (promise != null) {
                paths.answer(promise, promise);
            }
        });
        Space.CONNECTION_WAITERS.forEach(rows, (key, _) -> paths.answer(key.minor(), key.minor()));
        Space.TABS.forEach(rows, (_, in) -> charge(Charge.read(in)));
        Space.TICKETS.forEach(rows, (key, in) -> {
            Ticket ticket = Ticket.read(in);
            if (!(ticket instanceof Ticket.Room)) {
                admittedTickets.add(key.major());
            }
            switch (ticket) {
                case Ticket.Loose loose -> paths.copy(id, loose.copy());
                case Ticket.Owned _ -> ownedTickets.put(key.major(), id);
                case Ticket.Answered _, Ticket.Unwatched _, Ticket.Room _ -> {}
            }
        });
        return links.abandonedBy(id).keySet().equals(abandoned);
    }

    /** Ends the survey. Stranded references are renewed if {@code renews} says so, and always if a host has them. */
    public Findings finish(boolean renews) {
        links.underWay().forEach(this::underWay);
        vats.finish(this::add);
        paths.findUnanswered(answers::awaited);
        answers.finish(this::claim, this::add);
        routes.stream().forEach(this::redirect);
        ownedTickets
                .names()
                .filter(ticket -> !usedTickets.contains(ticket))
                .sorted()
                .forEach(ticket -> add(kernelIn(ownedTickets, ticket), new Repair.Disown(ticket)));
        keptCalls.forEach((kept, home) -> {
            if (!namedCalls.contains(kept.call())) {
                add(home, kept);
            }
        });
        undecidedCalls.keySet().removeIf(verdicts::contains);
        undecidedCalls.forEach((place, id) -> add(id, new Repair.DropUndone(place)));
        resolvers.finish(this, links, paths, this::add);
        boolean mustWait = weigh() || hasLateRelays || hasLostRelays || hasLateArrivals || !misledKernels.isEmpty();
        mustWait |= paths.finish(links.seams(), this::add);
        loose.stream().forEach(handle -> announce(handle.major(), (int) handle.minor()));
        for (int id : lastBatches.keySet()) {
            links.abandonedBy(id).forEach((gone, stage) -> {
                if (stage == Stage.WAITING && misledKernels.contains(id)) {
                    return;
                }
                if (stage == Stage.WAITING || (stage == Stage.RELAYS_LEFT && !hasLateRelays)) {
                    add(id, new Repair.GiveUp(gone, hasLateRelays));
                }
            });
        }
        mustWait |= changes.stream().anyMatch(change -> isCutOff(change.minor(), (int) change.major()));
        boolean isLast = !mustWait && repairs.isEmpty();
        if (!isLast) {
            lingering.stream().forEach(followed::add);
        }
        counts.forEach(this::credit);
        withdrawRedirects();
        List<Repair> keptEntries = lists.get();
        pins.stream().forEach(pin -> {
            if (pin.isTold && !paths.hasCalls(pin.ticket)) {
                add(pin.kernel, pin.repair);
            } else {
                keptEntries.add(pin.repair);
            }
        });
        for (int id : lastBatches.keySet()) {
            links.strandedAt(id)
                    .filter(position -> !followed.contains(position))
                    .forEach(position -> add(id, new Repair.Forget((int) position.major(), position.minor())));
        }
        long stranded = grips.stream()
                .mapToLong(grip -> review(grip, renews && !hasLateRelays) ? 1 : 0)
                .sum();
        // A vat that moves meanwhile misses its renewal, which only another survey can show.
        boolean hasRenewed =
                renews && repairs.values().stream().flatMap(List::stream).anyMatch(Repair.Renew.class::isInstance);
        // These ask for no further survey, since a caller can break a lane again at once.
        stranded += lostLanes.stream()
                .mapToLong(lane -> review(lane, renews && isLast && !hasRenewed) ? 1 : 0)
                .sum();
        return new Findings(
                repairs,
                lastBatches,
                isLast && !hasRenewed,
                stranded,
                keptEntries,
                !callers.stream().allMatch(vats::hasMovedToSurvivor) || paths.hasLostHostWaiting(),
                paths.hasLostCallerWaiting(vats));
    }

    @Override
    public void waiting(Call call) {
        Watcher watcher = call.reply().watcher();
        paths.watcher(watcher);
        call.reply().witnesses().forEach(witness -> paths.answer(witness.holder(), witness.ticket()));
        if (watcher != null && abandoned.contains(watcher.kernel()) && !watcher.isSole()) {
            callers.add(watcher.namesVat() ? watcher.holder() : Names.NONE);
        }
        charge(call.context().charge());
    }

    @Override
    public void told(long vat, Mail.Told told) {
        super.told(vat, told);
        paths.answer(told.ticket() == told.promise() ? vat : Names.NONE, told.ticket());
    }

    @Override
    public void keptCall(long vat, long call) {
        if (!endingVats.contains(vat)) {
            keptCalls.put(new Repair.DropCall(vat, call), kernel);
        }
    }

    @Override
    public void named(long continuation) {
        namedCalls.add(continuation);
    }

    @Override
    public void ending(long vat) {
        endingVats.add(vat);
    }

    @Override
    public void carry(List<Copy> copies) {
        super.carry(copies);
        for (Copy copy : copies) {
            switch (copy) {
                case Copy.OfObject object -> follow(Handle.of(object));
                case Copy.OfPromise promise -> follow(Handle.of(promise));
                case Copy.Settled _ -> {}
            }
        }
    }

    @Override
    void count(long name, Export export) {
        super.count(name, export);
        homes.put(name, kernel);
        resolvers.exported(name, kernel, export);
        if (export.isStrandedForOwner) {
            grips.add(new Grip(kernel, export.vat, new Handle(name, kernel, Fence.NONE, 0), true));
        }
    }

    @Override
    void count(long promise, Place place) {
        super.count(promise, place);
        homes.put(promise, kernel);
        paths.place(kernel, promise, place);
    }

    @Override
    public void count(Key key, Entry entry) {
        super.count(key, entry);
        Handle handle = entry.handle;
        if (entry.isUnresolved()) {
            usedTickets.add(entry.ticket);
        } else if (entry.isUsable() && !abandoned.isEmpty() && Names.kind(handle.name) == Names.Kind.OBJECT) {
            routes.add(new Grip(kernel, key.major(), handle, false));
        }
        if (entry.isUnresolved() && (entry.calls > 0 || entry.inheritance != null)) {
            paths.holder(entry.ticket);
        }
        if (entry.isUnseenFailure() && entry.via.length > 0) {
            verdicts.add(entry.via[0]);
        }
        if (endingVats.contains(key.major())) {
            return;
        }
        paths.entry(kernel, key.major(), entry);
        if (entry.isPinned) {
            pins.add(new Pin(kernel, entry.ticket, entry.outcome != null, new Repair.Unpin(key.major(), handle.name)));
        }
        boolean isStranded = Errors.stranded().equals(entry.cut);
        boolean mayBeStranded = Names.kind(handle.name) == Names.Kind.OBJECT && handle.followed().length > 0;
        if (entry.isUsable() && (isStranded || mayBeStranded)) {
            grips.add(new Grip(kernel, key.major(), handle, isStranded));
        }
        if (!isStranded && !abandoned.isEmpty() && Labels.isBrokenByLoss(entry)) {
            long ticket = entry.isPinned ? entry.ticket : Names.NONE;
            lostLanes.add(new LostLane(kernel, ticket, new Repair.Renew(key.major(), handle.name)));
        }
    }

    @Override
    void count(Handle handle) {
        super.count(handle);
        // Nothing is sent again through the handle of a promise that has been given up.
        if (handle.weight > 0 || Names.kind(handle.name) == Names.Kind.RESOLVER) {
            follow(handle);
        } else if (!Names.isPromise(handle.name)) {
            Arrays.stream(handle.followed()).forEach(position -> lingering.add(new Key(handle.home, position)));
            // A new copy would turn it away from an abandoned home.
            if (!abandoned.contains(handle.home)) {
                hinted(handle.name, handle.home);
            }
        }
    }

    private void follow(Handle handle) {
        if (!abandoned.isEmpty()) {
            hinted(handle.name, handle.home);
            resolvers.held(handle);
        }
        if (handle.kin != null) {
            kindred(handle.name);
        }
        follow(handle.home, Fence.with(handle.followed(), handle.refill));
    }

    /** A holder sends a close for such an object by the way of its {@link Kin}, where only the object's maker may be known. */
    private void kindred(long object) {
        if (abandoned.contains(Names.maker(object))) {
            hinted(object, Names.maker(object));
        }
    }

    /** Notes a home that a handle may yet be turned to. */
    private void hinted(long object, int home) {
        if (!abandoned.isEmpty() && Names.kind(object) == Names.Kind.OBJECT) {
            loose.add(new Key(object, home));
        }
    }

    private void follow(int home, long[] fence) {
        Arrays.stream(fence).forEach(position -> followed.add(new Key(home, position)));
    }

    private void underWay(Envelope envelope) {
        kernel = envelope.receiver();
        follow(kernel, envelope.after());
        Frame frame = MoveFrame.inside(envelope.frame());
        paths.frame(kernel, frame, false);
        hasLateRelays |= abandoned.contains(Position.sender(envelope.position()))
                && (envelope.frame() instanceof MoveFrame.Detour || frame instanceof MoveFrame.Relayed);
        switch (frame) {
            case Call call -> {
                awaitBeforeRelease(call.target(), envelope);
                waiting(call);
                call.steps().toList().forEach(parcel -> arriving(parcel.copies()));
                if (!homes.containsKey(call.reply().place())) {
                    change(call.reply().place(), 1, envelope);
                }
            }
            case Frame.Count(long target, long change) -> {
                change(target, change, envelope);
                resolvers.held(new Handle(target, kernel, envelope.after(), 0));
            }
            case Frame.Watch watch -> change(watch.target(), watch.holds() ? 1 : 0, envelope);
            case Frame.Close close -> {
                change(close.target(), close.drops() ? -1 : 0, envelope);
                hinted(close.target(), kernel);
            }
            case Frame.Resolved resolved -> arriving(resolved.answer().copies());
            case Frame.Resolve(long _, Answer answer) -> arriving(answer.copies());
            case Frame.Resolve(long _, Resolution.Onward onward) -> count(Handle.of(onward));
            case Frame.Verdict verdict -> verdicts.add(verdict.place());
            case Frame.Credit credit -> charge(credit.charge());
            case Frame.Debited debited -> charge(debited.charge());
            case MoveFrame.Told told -> {
                paths.answer(told.ticket() == told.promise() ? told.vat() : Names.NONE, told.ticket());
                arriving(told.answer().copies());
            }
            case MoveFrame.Reached reached when !reached.isStranded() -> hinted(reached.object(), reached.home());
            case MoveFrame.Undone undone -> named(undone.call());
            case MoveFrame.Forget(long name) -> usedTickets.add(name);
            case MoveFrame.Relayed relayed -> {
                hasLostRelays |= abandoned.contains(relayed.kernel());
                follow(kernel, Fence.of(envelope.position()));
                follow(relayed.kernel(), Fence.of(relayed.position()));
            }
            case MoveFrame.Signal signal
            when signal.step() == MoveFrame.Step.ARRIVED -> {
                if (vats.hasLostBirthKernel(signal.vat())) {
                    hasLateArrivals = true;
                } else if (abandoned.contains((int) signal.number())) {
                    misledKernels.add(kernel);
                }
            }
            case MoveFrame _ -> {}
            case Frame.Splice splice -> awaitBeforeRelease(splice.target(), envelope);
            case Frame.SpareWatch _,
                    Frame.Unseen _,
                    Frame.Debit _,
                    Frame.Inquiry _,
                    Frame.Retired _,
                    Frame.Stranded _,
                    Frame.Renew _ -> {}
        }
    }

    /** Counts a kept answer as on its way, unless a lost kernel has spent the weight of one of its references. */
    private boolean claim(Key answer, List<Copy> copies) {
        Map<Long, Long> weights = new TreeMap<>();
        for (Copy copy : copies) {
            if (copy instanceof Copy.OfObject object
                    && homes.containsKey(object.name())
                    && !Names.isHost(object.name())) {
                weights.merge(object.name(), object.weight(), Long::sum);
            } else if (copy instanceof Copy.OfPromise promise && !isPlaceLost(promise)) {
                weights.merge(promise.name(), 1L, Long::sum);
            }
        }
        if (weights.entrySet().stream().anyMatch(it -> excessWeight(it.getKey()) + it.getValue() > 0)) {
            return false;
        }
        carry(copies);
        copies.stream().filter(Copy.OfPromise.class::isInstance).forEach(copy -> hold(copy.name(), 1));
        paths.answer(answer.major(), answer.minor());
        return true;
    }

    /** Whether a promise's home is lost, or the call that would have made its place. */
    private boolean isPlaceLost(Copy.OfPromise promise) {
        return !paths.willHavePlace(promise.name())
                && (abandoned.contains(promise.home())
                        || Arrays.stream(promise.fence())
                                .anyMatch(position -> links.isLostOrStranded(promise.home(), position)));
    }

    /** A promise's copy is counted by its ticket, which it has only once its frame has passed. */
    private void arriving(List<Copy> copies) {
        carry(copies);
        for (Copy copy : copies) {
            if (copy instanceof Copy.OfPromise promise && !admittedTickets.contains(promise.ticket())) {
                hold(promise.name(), 1);
                paths.copy(kernel, promise);
            }
        }
    }

    private void change(long name, long change, Envelope envelope) {
        hold(name, -change);
        changes.add(new Key(kernel, name));
        if (change > 0 && awaitBeforeRelease(name, envelope)) {
            addedWeight.add(name, change);
        }
    }

    /**
     * Has an object's lost weight removed only after a frame that needs the object, since the frame's sender may be the lost
     * holder. Returns false if the object has left the frame's receiver, because a position can be awaited only there.
     */
    private boolean awaitBeforeRelease(long name, Envelope envelope) {
        boolean isAtHome = name != Names.NONE && homes.getOrDefault(name, kernel) == kernel;
        if (isAtHome) {
            awaited.add(name, envelope);
        }
        return isAtHome;
    }

    private void charge(@Nullable Charge charge) {
        if (charge != null) {
            charges.computeIfAbsent(new Key(charge.vat(), charge.connection()), _ -> new TreeMap<>())
                    .merge(charge.kernel(), charge.bytes(), Long::sum);
        }
    }

    /** Gives a connection the credits that are lost. */
    private void credit(Charge count) {
        long due = charges.getOrDefault(new Key(count.vat(), count.connection()), Map.of()).entrySet().stream()
                .filter(charge -> charge.getKey() == count.kernel() || !abandoned.contains(charge.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        if (count.bytes() > due) {
            add(count.kernel(), new Repair.Credit(count.vat(), count.connection(), count.bytes() - due));
        }
    }

    /**
     * Corrects the counts. Lost weight may be all that keeps a name alive until the additions under way have come, and
     * a stranded subtraction does not wait for them. So they are added at once, and taken off again behind them.
     *
     * @return whether a place that has yet to be made will have a wrong count
     */
    private boolean weigh() {
        boolean mustWait = false;
        long[] names = weighedNames()
                .filter(name -> excessWeight(name) != 0 || addedWeight.containsKey(name))
                .sorted()
                .toArray();
        for (long name : names) {
            long excess = excessWeight(name);
            long added = addedWeight.getOrDefault(name, 0L);
            int home = kernelIn(homes, name);
            if (home == NOWHERE) {
                mustWait |= excess != 0 && paths.willHavePlace(name);
            } else if (excess != 0 || (added > 0 && links.abandonedBy(home).containsValue(Stage.WAITING))) {
                long[] after = awaited.lastOf(name);
                add(home, new Repair.Weight(name, added + Math.max(excess, 0), Math.min(excess, 0) - added, after));
            }
        }
        return mustWait;
    }

    /** An old home finds a surviving object by way of the object's maker. */
    private boolean isCutOff(long object, int from) {
        return Names.kind(object) == Names.Kind.OBJECT
                && homes.getOrDefault(object, from) != from
                && (abandoned.contains(from) || (abandoned.contains(Names.maker(object)) && !knowsVatOf(from, object)));
    }

    private boolean knowsVatOf(int id, long object) {
        return orphans.getOrDefault(new Key(id, object), false);
    }

    private void announce(long object, int oldHome) {
        int home = kernelIn(homes, object);
        if (home != NOWHERE && isCutOff(object, oldHome)) {
            for (int id : lastBatches.keySet()) {
                Integer known = redirects.get(new Key(id, object));
                if (known == null || (known != home && !knowsVatOf(known, object))) {
                    redirects.put(new Key(id, object), home);
                    add(id, new Repair.Redirect(Names.NONE, object, home));
                }
            }
        }
    }

    /**
     * Stops sending frames to where an earlier repair found an object that is now nowhere, since that kernel may send them
     * back. That also frees the {@link #orphans} of such objects. It comes before {@link Repair.GiveUp}, which puts those
     * rows to use. Objects are collected all the time, so it asks for no further survey.
     */
    private void withdrawRedirects() {
        Set<Key> rows = new TreeSet<>(orphans.keySet());
        redirects.forEach((row, home) -> {
            if (!abandoned.isEmpty() && !abandoned.contains(home)) {
                rows.add(row);
            }
        });
        rows.removeIf(row -> homes.containsKey(row.minor()));
        Map<Integer, List<Repair>> withdrawals = new TreeMap<>();
        rows.forEach(row -> withdrawals
                .computeIfAbsent((int) row.major(), _ -> lists.get())
                .add(new Repair.Redirect(Names.NONE, row.minor(), Collections.min(abandoned))));
        withdrawals.forEach((id, first) -> {
            first.addAll(repairs.getOrDefault(id, List.of()));
            repairs.put(id, first);
        });
    }

    private void redirect(Grip grip) {
        long object = grip.name();
        if (Names.isHost(object)) {
            return;
        }
        int home = kernelIn(homes, object);
        if (home != NOWHERE && isCutOff(object, grip.home())) {
            add(grip.kernel(), new Repair.Redirect(grip.holder(), object, home));
        } else if (home == NOWHERE && !abandoned.contains(grip.home())) {
            // It moved and was lost. Its calls now fail where they are made, like any others to an abandoned kernel.
            add(grip.kernel(), new Repair.Redirect(grip.holder(), object, Collections.min(abandoned)));
        }
    }

    /** Returns whether the reference stays broken. */
    private boolean review(Grip grip, boolean renews) {
        OptionalLong stranded = Arrays.stream(grip.followed())
                .filter(position -> links.isLostOrStranded(grip.home(), position))
                .findFirst();
        if (!grip.isStranded() && stranded.isEmpty()) {
            return false;
        }
        if (renews || Names.isSystemVat(grip.holder())) {
            add(grip.kernel(), new Repair.Renew(grip.holder(), grip.name()));
            return false;
        }
        // One that broke while a relayed call was left could not shed its fence then.
        if (!grip.isStranded() || (stranded.isPresent() && !hasLateRelays)) {
            add(grip.kernel(), new Repair.Strand(grip.holder(), grip.name(), stranded.getAsLong()));
        }
        return true;
    }

    /** Returns whether the lane stays broken. It does while new calls could overtake one that may still run. */
    private boolean review(LostLane lane, boolean renews) {
        if (!renews || (lane.ticket != Names.NONE && paths.hasCalls(lane.ticket))) {
            return true;
        }
        add(lane.kernel, lane.repair);
        return false;
    }

    private static int kernelIn(PagedNumbers kernels, long name) {
        return (int) kernels.getOrDefault(name, NOWHERE);
    }

    private void add(int to, Repair repair) {
        repairs.computeIfAbsent(to, _ -> lists.get()).add(repair);
    }
}
