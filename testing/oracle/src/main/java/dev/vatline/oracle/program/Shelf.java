package dev.vatline.oracle.program;

import dev.vatline.oracle.Event;
import dev.vatline.oracle.Ref;
import dev.vatline.oracle.Result;
import dev.vatline.oracle.program.Temperament.Habit;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** An object's rows, each of which holds one reference. */
record Shelf(Hand hand) {
    private static final int KEYS = 6;

    /** Reads a random range, complains if it is not what was put there, and takes what it finds. */
    void browse() {
        if (!hand.chance(Habit.ROWS, hand.memory.rows.isEmpty() ? 5 : 60)) {
            return;
        }
        int from = hand.dice.nextInt(KEYS / 2);
        int to = hand.dice.nextInt(from + 1, KEYS + 1);
        int limit = hand.dice.nextInt(1, 4);
        boolean descending = hand.chance(50);
        NavigableMap<Integer, Ref> range = hand.memory.rows.subMap(from, true, to, false);
        List<Result.Data> expected = (descending ? range.descendingMap() : range)
                .entrySet().stream().limit(limit).map(Shelf::row).toList();
        List<Result.Data> found = hand.stage.rows(from, to, limit, descending);
        if (!found.equals(expected)) {
            hand.voice.note(new Event.Complained("rows " + found + " should be " + expected));
            return;
        }
        for (Result.Data row : found) {
            hand.take(row.refs().getFirst());
            hand.look(row.refs().getFirst());
        }
    }

    void put(Ref ref) {
        int key = hand.dice.nextInt(KEYS);
        hand.memory.rows.put(key, ref);
        hand.stage.put(key, row(Map.entry(key, ref)));
    }

    void removeAny() {
        int key = hand.dice.nextInt(KEYS);
        hand.memory.rows.remove(key);
        hand.stage.put(key, null);
    }

    void clear() {
        hand.memory.rows.keySet().forEach(key -> hand.stage.put(key, null));
        hand.memory.rows.clear();
    }

    private static Result.Data row(Map.Entry<Integer, Ref> entry) {
        return new Result.Data("row-" + entry.getKey(), List.of(entry.getValue()));
    }
}
