package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Letter.Purpose;
import dev.vatline.oracle.program.Temperament.Habit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The things that a turn does at random, each noted in the history as it is done. */
final class Moves {
    static final Result.Data NOTHING = new Result.Data("nothing");
    private static final String CUT_PREFIX = "c";
    private static final long NEVER = Event.Awaited.NEVER;

    private final Hand hand;
    private final Stage stage;
    private final Voice voice;
    private final Memory memory;
    private final Decisions decisions;
    private int fuel;

    Moves(Hand hand, int fuel) {
        this.hand = hand;
        this.fuel = fuel;
        stage = hand.stage;
        voice = hand.voice;
        memory = hand.memory;
        decisions = new Decisions(hand);
    }

    static String causeOf(String id) {
        return "tantrum-" + id;
    }

    void spendAll() {
        while (fuel > 0) {
            if (hand.chance(15 * memory.rights.size())) {
                decisions.use(memory.rights.remove(hand.dice.nextInt(memory.rights.size())));
            }
            tidy();
            if (hand.chance(Habit.NEW_PROMISES, 8)) {
                hand.take(decisions.newPromise());
            } else if (hand.chance(Habit.NEW_OBJECTS, 5)) {
                hand.take(decisions.newObject());
            }
            if (hand.chance(Habit.CHAINS, 12)) {
                chain();
            } else if (hand.chance(Habit.JOINS_AND_TIMERS, 10)) {
                join();
            } else if (hand.chance(Habit.WAITS, 8)) {
                await(List.of(hand.pick()), 1, NEVER);
            } else if (hand.chance(Habit.BACKPRESSURE, 10)) {
                mindTheConnection(hand.pick());
            } else if (memory.cents > 0 && hand.chance(Habit.PAYMENTS, 10)) {
                pay();
            } else {
                sendOn(hand.chance(50) ? hand.pick() : hand.pickObject());
            }
        }
    }

    private void tidy() {
        if (hand.chance(memory.temperament.forgetPercent() / 4)) {
            memory.refs.remove(hand.pick());
        }
        if (memory.open && hand.chance(Habit.ROWS, 10)) {
            Ref ref = hand.pick();
            new Shelf(hand).put(ref);
            memory.refs.remove(ref);
        } else if (hand.chance(Habit.ROWS, 5)) {
            new Shelf(hand).removeAny();
        }
        if (!memory.waits.isEmpty() && hand.chance(10)) {
            String id = hand.anyOf(List.copyOf(memory.waits.keySet()));
            voice.note(new Event.Cancelled(id));
            stage.cancel(memory.waits.getOrDefault(id, 0L));
            memory.waits.remove(id);
        }
    }

    // Calls

    void sendOn(Ref target) {
        if (fuel > 0) {
            if (hand.chance(Habit.ONE_WAY_CALLS, 25)) {
                Letter letter = write(target);
                voice.tell(target, letter.write());
                noteSent(letter, target, null);
            } else {
                dispose(call(target, write(target)));
            }
        }
    }

    void sendErrands() {
        for (Ref anchor : memory.anchors) {
            if (hand.chance(Habit.ERRANDS, 70)) {
                tell(anchor, Purpose.ERRAND, List.of(hand.hottest(anchor)));
            }
        }
    }

    /** Sends a message whose turn has no fuel. */
    void tell(Ref target, Purpose purpose, List<Ref> refs) {
        Letter letter = new Letter(purpose, hand.id("m"), 0, refs);
        voice.tell(target, letter.write());
        noteSent(letter, target, null);
    }

    private void chain() {
        Ref target = hand.pick();
        for (int hops = hand.dice.nextInt(2, 6); hops > 0; hops--) {
            target = call(target, write(target));
            if (hand.chance(10)) {
                hand.take(target);
            }
        }
        if (hand.chance(25)) {
            fuel = Math.max(fuel, 1);
            sendOn(target);
        } else {
            dispose(target);
        }
    }

    private void pay() {
        fuel--;
        long cents = hand.dice.nextLong(1, memory.cents + 1);
        changeBalance(-cents);
        Ref payee = hand.pick();
        Letter payment = new Letter(Purpose.PAY, hand.id("m"), cents, List.of());
        Ref paid = call(payee, payment);
        voice.note(new Event.Paid(payment.id(), cents));
        save(new Letter(Purpose.SETTLE, hand.id("w"), cents, List.of(paid)), List.of(paid), 1, NEVER);
    }

    void changeBalance(long change) {
        memory.cents += change;
        voice.note(new Event.Balance(stage.self().name(), memory.cents));
    }

    private Letter write(Ref target) {
        Purpose purpose = hand.chance(Habit.FAILURES, 6) ? Purpose.THROW : Purpose.CALL;
        List<Ref> refs = hand.pickSome(hand.anyOf(List.of(0, 1, 1, 2)));
        return new Letter(purpose, hand.id("m"), shareOfFuel(), 0, refs, decisions.rightsToPass(target.isObject()));
    }

    private int shareOfFuel() {
        fuel = Math.max(0, fuel - 1);
        int share = hand.dice.nextInt(Math.min(fuel, 3) + 1);
        fuel -= share;
        return share;
    }

    private Ref call(Ref target, Letter letter) {
        Ref result = voice.call(target, letter.write());
        noteSent(letter, target, result);
        return result;
    }

    private void noteSent(Letter letter, Ref target, @Nullable Ref result) {
        voice.note(new Event.Sent(letter.id(), target, letter.write().refs(), result));
        if (letter.purpose() == Purpose.THROW) {
            voice.note(new Event.WillThrow(letter.id(), causeOf(letter.id())));
        }
    }

    /** Keeps a result, waits for it, does both, or ignores it. */
    private void dispose(Ref result) {
        if (hand.chance(50)) {
            hand.take(result);
        }
        if (hand.chance(Habit.WAITS, 40)) {
            await(List.of(result), 1, NEVER);
        }
    }

    /** What a call returns. */
    Result answer() {
        if (fuel > 0 && hand.chance(Habit.TAIL_CALLS, 40)) {
            Ref target = hand.pick();
            return new Result.Reference(call(target, write(target)));
        }
        boolean later = hand.chance(Habit.NEW_PROMISES, memory.open ? 50 : 10);
        return later ? new Result.Reference(decisions.newPromise()) : decisions.anyValue();
    }

    // Overload

    /** A promise of room is only waited for. Calls behind it would keep their own connection full. */
    private void mindTheConnection(Ref ref) {
        fuel--;
        if (hand.chance(50)) {
            Ref room = voice.room(ref);
            voice.note(new Event.Created(room));
            voice.note(new Event.Resolved(room, new Result.Data("")));
            save(new Letter(Purpose.ROOM, hand.id("w"), 1, 0, List.of(room, ref), List.of()), List.of(room), 1, NEVER);
        } else if (memory.open && hand.chance(60)) {
            Letter letter = new Letter(Purpose.CUT, hand.id(CUT_PREFIX), 1, 0, List.of(ref), List.of());
            memory.waits.put(letter.id(), stage.awaitCut(letter.write(), ref));
        } else {
            renew(ref);
        }
    }

    void renew(Ref ref) {
        voice.note(new Event.Renewed(ref));
        stage.renew(ref);
    }

    /** A wait for a cut that never comes would keep its object for ever. */
    void stopFearingCuts() {
        memory.waits.forEach((id, wait) -> {
            if (id.startsWith(CUT_PREFIX)) {
                stage.cancel(wait);
            }
        });
    }

    // Waits

    private void join() {
        List<Ref> promises = hand.pickSome(hand.dice.nextInt(4));
        int needed = promises.isEmpty() ? 1 : hand.dice.nextInt(1, promises.size() + 1);
        if (promises.isEmpty() && hand.chance(Habit.FAILURES, 15)) {
            fuel--;
            stage.await(new Letter(Purpose.THROW, hand.id("w"), 0, hand.pickSome(1)).write(), promises, 1, hand.soon());
        } else {
            await(promises, needed, promises.isEmpty() || hand.chance(40) ? hand.soon() : NEVER);
        }
    }

    private void await(List<Ref> promises, int needed, long deadlineMillis) {
        List<Ref> refs = new ArrayList<>(hand.chance(85) ? promises : List.of());
        int lookedAt = refs.size();
        refs.addAll(hand.pickSome(hand.chance(25) ? 1 : 0));
        Letter letter = new Letter(
                Purpose.WAKE,
                hand.id("w"),
                shareOfFuel(),
                lookedAt,
                refs,
                decisions.rightsToPass(deadlineMillis != NEVER));
        long wait = save(letter, promises, needed, deadlineMillis);
        if (wait != 0 && hand.chance(Habit.JOINS_AND_TIMERS, 50)) {
            memory.waits.put(letter.id(), wait);
        }
    }

    void startTimer(Letter letter, long deadlineMillis) {
        save(letter, List.of(), 1, deadlineMillis);
    }

    private long save(Letter letter, List<Ref> promises, int needed, long deadlineMillis) {
        promises.forEach(hand::look);
        voice.note(new Event.Awaited(letter.id(), stage.self(), promises, needed, deadlineMillis));
        List<Ref> carried =
                letter.refs().stream().filter(ref -> !ref.equals(stage.self())).toList();
        if (!carried.isEmpty()) {
            voice.note(new Event.Carries(letter.id(), carried));
        }
        return stage.await(letter.write(), promises, needed, deadlineMillis);
    }
}
