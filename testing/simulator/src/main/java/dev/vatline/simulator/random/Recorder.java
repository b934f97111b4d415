package dev.vatline.simulator.random;

import dev.vatline.base.Rows;
import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.kernel.turn.Turn;
import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Renaming;
import dev.vatline.oracle.Step;
import dev.vatline.wire.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Gathers the history of a run. A turn can run and then be lost, in a crash or with a deposed leader. So each turn also
 * writes its number to a row beside the kernel's own, which commits or vanishes with the turn's effects, and only the
 * turns whose rows are there in the end count.
 */
final class Recorder {
    /** A key space that kernels do not use. */
    static final byte SPACE = 0x7E;

    /** What the current turn has noted. */
    record Notes(Recorder recorder, List<Event> events) {}

    private static final ScopedValue<Notes> TURN = ScopedValue.newInstance();

    private final List<Step> steps = new ArrayList<>();
    private final BitSet ofClients = new BitSet();
    private final Map<Ref, Ref> commonNames = new HashMap<>();
    private final LastLeaders leaders = new LastLeaders();

    private final EarlyPackets earlyPackets = new EarlyPackets();
    private final boolean marksPackets;
    private long numbers;

    final Bugs bugs;

    /** @param marksPackets whether to watch {@link EarlyPackets}, which gives rows to batches that would have none */
    Recorder(Bugs bugs, boolean marksPackets) {
        this.marksPackets = marksPackets;
        this.bugs = bugs;
    }

    static Notes notesOfThisTurn() {
        return TURN.get();
    }

    long fresh() {
        return ++numbers;
    }

    void match(Ref alias, Ref common) {
        commonNames.put(alias, common);
    }

    /** Records a step that no crash can take back. */
    void add(Step step) {
        ofClients.set(steps.size());
        steps.add(step);
    }

    /** Opens a kernel whose turns are recorded. */
    Kernel open(int id, Rows rows, Programs programs, Settings settings, Supplier<Optional<Event>> trueTime) {
        BitSet own = stepsIn(rows);
        CheckedRows checked = new CheckedRows(id, rows);
        StepBudget budget = new StepBudget(checked);
        Kernel opened = Kernel.open(id, budget, watch(programs, rows, own, trueTime), settings);
        // The count begins again with each leader, so a check at rest would miss most.
        Kernel kernel = Interposed.after(Kernel.class, checked.around(budget.around(opened)), "seal", _ -> {
            if (opened.census().anomalies() > 0) {
                throw new AssertionError("kernel " + id + " met a frame that named something which does not exist");
            }
        });
        if (marksPackets) {
            kernel = earlyPackets.watch(id, kernel, own, () -> save(new Step("kernel", 0, List.of()), rows, own));
        }
        return Interposed.around(Kernel.class, kernel, "lead", arguments -> {
            leaders.opened(id, (int) arguments[0], own);
            return arguments;
        });
    }

    private Programs watch(Programs programs, Rows rows, BitSet own, Supplier<Optional<Event>> trueTime) {
        return programs.runningWith(delivery -> {
            Notes notes = new Notes(this, new ArrayList<>());
            Turn turn = ScopedValue.where(TURN, notes).call(() -> bugs.mishaps.run(programs, delivery));
            boolean hasBug = turn.outcome() instanceof Outcome.Failure failure
                    && failure.type().equals(Bugs.Bug.class.getSimpleName());
            if (!notes.events.isEmpty()
                    && (hasBug || turn.parked() == Turn.Parked.ALONE || !(turn.outcome() instanceof Outcome.Failure))) {
                trueTime.get().ifPresent(notes.events::add);
                Step step = new Step(delivery.vatName(), delivery.timeMillis(), notes.events);
                delivery.whenSaved(() -> save(step, rows, own));
            }
            // The runtime parks a step for any exception, but a call only if its object cannot be read.
            return hasBug && !delivery.isContinuation() ? Turn.parked((Outcome.Failure) turn.outcome()) : turn;
        });
    }

    private int save(Step step, Rows rows, BitSet own) {
        int number = steps.size();
        rows.insert(key(number), new byte[1]);
        own.set(number);
        steps.add(step);
        return number;
    }

    /** The promises that vats have made or called for, and that nobody has seen settle. Some of those turns may be lost. */
    List<Ref> undecidedPromises() {
        Set<Ref> promises = new LinkedHashSet<>();
        for (int step = ofClients.nextClearBit(0); step < steps.size(); step = ofClients.nextClearBit(step + 1)) {
            for (Event event : steps.get(step).events()) {
                switch (event) {
                    case Event.Created(Ref made) when made.isPromise() -> promises.add(made);
                    case Event.Sent sent when sent.result() != null -> promises.add(sent.result());
                    case Event.Told told -> promises.remove(told.promise());
                    default -> {}
                }
            }
        }
        return List.copyOf(promises);
    }

    /** Runs a second cluster, and then forgets its leaders. The first one's may yet be retired. */
    <T> T aside(Supplier<T> secondCluster) {
        return leaders.aside(secondCluster);
    }

    /** The steps that have committed, given the rows of every surviving kernel at rest. */
    List<Step> history(List<Rows> kernels, List<Integer> gone) {
        BitSet committed = (BitSet) ofClients.clone();
        kernels.forEach(rows -> committed.or(stepsIn(rows)));
        List<BitSet> lostLeaders = gone.stream().map(leaders::stepsOf).toList();
        lostLeaders.forEach(committed::or);
        earlyPackets.undoDead(committed, lostLeaders);
        return committed.stream()
                .mapToObj(steps::get)
                .filter(step -> !step.events().isEmpty())
                .map(new Renaming(commonNames)::apply)
                .toList();
    }

    private BitSet stepsIn(Rows rows) {
        BitSet found = new BitSet();
        for (Rows.Row row : rows.scan(key(0), key(Integer.MAX_VALUE), steps.size() + 1, false)) {
            found.set(ByteBuffer.wrap(row.key()).getInt(1));
        }
        return found;
    }

    private static byte[] key(int step) {
        return ByteBuffer.allocate(5).put(SPACE).putInt(step).array();
    }
}
