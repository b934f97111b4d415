package dev.vatline.audit.vats;

import java.util.List;

/** Messages that came with consecutive numbers. A list of streaks is a short but complete record of many. */
public record Streak(long first, long last) {
    static void record(List<Streak> streaks, long number) {
        boolean follows = !streaks.isEmpty() && streaks.getLast().last == number - 1;
        streaks.add(new Streak(follows ? streaks.removeLast().first : number, number));
    }
}
