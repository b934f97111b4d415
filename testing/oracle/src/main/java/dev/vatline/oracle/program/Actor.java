package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Letter.Purpose;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The random program that every object runs. It keeps nothing outside its {@link Stage}, so a turn that is lost or undone
 * leaves no trace. Each run ends by itself: every turn spends fuel, and every object that keeps references closes.
 */
public final class Actor {
    private static final int FUEL_PER_TICK = 6;
    private static final long OPENING_CENTS = 1000;
    private static final Result.Data DECLINED = new Result.Data("declined");

    /** Ends a turn that was meant to throw. Its stage must undo the turn, and fail its call with this message. */
    public static final class Tantrum extends RuntimeException {
        Tantrum(String cause) {
            super(cause, null, false, false);
        }
    }

    private final Stage stage;
    private final Voice voice;
    private final Memory memory;
    private final Hand hand;
    private final Letter letter;
    private final Moves moves;

    private Actor(Stage stage, Letter letter) {
        this.stage = stage;
        voice = stage.voice();
        this.letter = letter;
        memory = Memory.read(stage.state());
        hand = new Hand(stage, memory);
        moves = new Moves(hand, letter.fuel());
    }

    /**
     * The state of a vat's first object, which holds no reference. Until it is started it only answers.
     *
     * @param sturdy false if the vat may be ended during the run
     */
    public static Result.Data firstState(Temperament temperament, boolean sturdy) {
        return new Memory(temperament, sturdy).write();
    }

    /** The message that introduces a vat's first object to others, and sets it ticking. */
    public static Result.Data start(String id, Ref target, List<Ref> others, Consumer<Event> notes) {
        notes.accept(new Event.Sent(id, target, others, null));
        return new Letter(Purpose.START, id, 0, others).write();
    }

    /** A call that stirs things up a little. The caller notes that it was sent, under this id and with no arguments. */
    public static Result.Data plainCall(String id) {
        return new Letter(Purpose.CALL, id, 2, 0, List.of(), List.of()).write();
    }

    /** What a client records for a call that it has seen and will never answer. */
    public static List<Event> glimpse(Ref object, Result.Data message) {
        Letter letter = Letter.read(message);
        return letter.purpose() == Purpose.THROW
                ? List.of()
                : List.of(new Event.Delivered(letter.id(), object, message.refs(), List.of()));
    }

    /** As {@link #parked}, for a wait's turn that holds up no other. */
    public static List<Event> parkedAlone(Ref object, Result.Data message) {
        return parked(object, message).isEmpty()
                ? List.of()
                : List.of(new Event.ParkedAlone(Letter.read(message).id()));
    }

    /** What a stage records when it parks a turn. Nothing, for a turn whose running would not be recorded either. */
    public static List<Event> parked(Ref object, Result.Data message) {
        Letter letter = Letter.read(message);
        return letter.purpose() == Purpose.THROW || letter.purpose() == Purpose.CUT
                ? List.of()
                : List.of(new Event.Parked(letter.id(), object));
    }

    /** Runs one turn, and returns its result. */
    public static Result run(Stage stage, Result.Data message) {
        Actor actor = new Actor(stage, Letter.read(message));
        Result result = actor.turn(message.refs());
        actor.hand.save();
        return result;
    }

    private Result turn(List<Ref> arguments) {
        boolean called = letter.purpose().isCall();
        List<Ref> visible = new ArrayList<>(memory.refs);
        visible.addAll(letter.refs());
        if (called) {
            voice.note(new Event.Delivered(letter.id(), stage.self(), arguments, hand.untold(visible)));
        } else if (letter.purpose() != Purpose.CUT) {
            int waitedFor = letter.purpose() == Purpose.WAKE
                    ? (int) letter.amount()
                    : Math.min(1, letter.refs().size());
            voice.note(new Event.Woken(letter.id(), hand.untold(letter.refs().subList(0, waitedFor))));
        }
        memory.waits.remove(letter.id());
        visible.forEach(hand::look);
        memory.rights.addAll(letter.rights());
        new Shelf(hand).browse();
        Result result = switch (letter.purpose()) {
            case START -> start();
            case CALL -> play(true);
            case ERRAND -> {
                moves.tell(letter.refs().getFirst(), Purpose.CALL, List.of());
                yield Moves.NOTHING;
            }
            case WAKE -> play(false);
            case PAY -> memory.sturdy ? credit() : DECLINED;
            case SETTLE -> settle();
            case ROOM, CUT -> resume();
            case TICK -> tick();
            case CLOSE -> close();
            case THROW -> {
                play(true);
                throw new Tantrum(Moves.causeOf(letter.id()));
            }
        };
        if (!memory.open) {
            new Decisions(hand).useRights();
        }
        if (called) {
            voice.note(new Event.Returned(letter.id(), result));
        }
        return result;
    }

    private Result start() {
        memory.open = true;
        memory.anchors.add(hand.anyOf(letter.refs()));
        memory.anchors.add(hand.anyOf(letter.refs()));
        letter.refs().forEach(hand::take);
        if (memory.sturdy) {
            voice.note(new Event.Minted(OPENING_CENTS));
            moves.changeBalance(OPENING_CENTS);
        }
        return nextTick(memory.temperament.ticks());
    }

    private Result tick() {
        moves.spendAll();
        moves.sendErrands();
        return nextTick(letter.amount() - 1);
    }

    private Result nextTick(long ticksLeft) {
        Purpose purpose = ticksLeft > 0 ? Purpose.TICK : Purpose.CLOSE;
        moves.startTimer(
                new Letter(purpose, hand.id("t"), FUEL_PER_TICK, ticksLeft, List.of(), List.of()), hand.soon());
        return Moves.NOTHING;
    }

    /** Uses each argument at once, and perhaps does not keep it. */
    private Result play(boolean answers) {
        List<Ref> given = new ArrayList<>(letter.refs());
        if (!answers) {
            letter.refs().forEach(ref -> {
                if (ref.isPromise() && voice.outcome(ref) instanceof Result.Reference(Ref value) && hand.chance(50)) {
                    given.set(given.indexOf(ref), value);
                }
            });
        }
        for (Ref ref : given) {
            hand.take(ref);
            if (hand.chance(60)) {
                moves.sendOn(ref);
            }
        }
        if (hand.chance(50)) {
            moves.spendAll();
        }
        Result result = answers ? moves.answer() : Moves.NOTHING;
        for (Ref ref : given) {
            if (hand.chance(memory.temperament.forgetPercent())) {
                memory.refs.remove(ref);
            }
        }
        return result;
    }

    private Result resume() {
        moves.renew(letter.refs().getLast());
        moves.sendOn(letter.refs().getLast());
        return Moves.NOTHING;
    }

    private Result credit() {
        moves.changeBalance(letter.amount());
        return new Result.Data("paid-" + letter.id());
    }

    /** A payment that failed in any way was not credited, because the turn that credits cannot fail afterwards. */
    private Result settle() {
        Result outcome = voice.outcome(letter.refs().getFirst());
        boolean mayBePaid = outcome instanceof Result.Failure(Result.Certainty certainty, String cause)
                && certainty == Result.Certainty.UNKNOWN
                && cause.contains("abandoned");
        if ((outcome instanceof Result.Failure && !mayBePaid) || DECLINED.equals(outcome)) {
            moves.changeBalance(letter.amount());
        }
        return Moves.NOTHING;
    }

    private Result close() {
        new Decisions(hand).useRights();
        moves.stopFearingCuts();
        new Shelf(hand).clear();
        memory.open = false;
        memory.anchors.clear();
        return Moves.NOTHING;
    }
}
