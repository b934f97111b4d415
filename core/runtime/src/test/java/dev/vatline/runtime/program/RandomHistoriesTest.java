package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.kernel.turn.Turn;
import dev.vatline.runtime.Bench;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random turns, upgrades and rollbacks among three versions, each of which adds a component. The model is an array of whole records.
 * {@code -Dseeds=N} runs more.
 */
class RandomHistoriesTest {
    /** Three rows, two fields, and two lists in rows. */
    private static final int PLACES = 7;

    private static final int TURNS = 400;

    private static final String PROGRAM = """
            record Pay(String name, long cents %s) {}
            interface I extends Remote { Promise<String> run(String what); Promise<Pay> at(int place); }
            interface S { void set(int place, Pay pay); }
            class A extends Durable<S> implements I, S {
              Table<Integer, Pay> rows = table(); Pay one, other; Table<Integer, List<Pay>> lists = table();
              Pay get(int p) { return p < 3 ? rows.get(p) : p == 3 ? one : p == 4 ? other : lists.containsKey(p) ? lists.get(p).getFirst() : null; }
              public void set(int p, Pay pay) {
                if (p == 3) one = pay; else if (p == 4) other = pay; else if (pay == null) (p < 3 ? rows : lists).remove(p);
                else if (p < 3) rows.put(p, pay); else lists.put(p, List.of(pay)); }
              static Pay raised(Pay p) { return p == null ? null : new Pay(p.name(), p.cents() + 1 %s); }
              public Promise<Pay> at(int place) { return Promise.of(get(place)); }
              public Promise<String> run(String what) {
                if (what.isEmpty()) return Promise.of("" + IntStream.range(0, 7).mapToObj(p -> "" + get(p)).toList());
                for (String act : what.split(";")) {
                  String[] words = act.split(" ");
                  int a = Integer.parseInt(words[1]), b = Integer.parseInt(words[2]), n = Integer.parseInt(words[3]);
                  switch (words[0]) {
                    case "READ" -> get(a);
                    case "MAKE" -> set(a, new Pay("p" + n, 0 %s));
                    case "COPY" -> set(b, get(a));
                    case "MOVE" -> { Pay p = get(a); set(a, null); set(b, p); }
                    case "SWAP" -> { Pay p = get(a), q = get(b); set(a, q); set(b, p); }
                    case "RAISE" -> set(a, raised(get(a)));
                    case "COPY_RAISED" -> set(b, raised(get(a)));
                    case "REMOVE" -> set(a, null);
                    case "LATER" -> later().set(b, get(a));
                    default -> later().set(b, raised(get(a)));
                  }
                }
                return Promise.of("ran"); } }""";

    private enum Verb {
        READ,
        MAKE,
        COPY,
        MOVE,
        SWAP,
        RAISE,
        COPY_RAISED,
        REMOVE,
        LATER,
        LATER_RAISED
    }

    private record Pay(String name, long cents, long fee, long tax) {}

    private record Setting(int place, Pay pay) {}

    private record Waiting(Act.Await step, Setting setting) {}

    private final Versions app = new Versions(PROGRAM.formatted("", "", ""));
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private Pay[] model = new Pay[PLACES];
    private int serial;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 5));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachTurnDoesWhatTheModelDoesOrWaitsForALaterVersion(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        assertThat(app.upgrade(PROGRAM.formatted(", long fee", ", p.fee()", ", n % 3")))
                .isEmpty();
        assertThat(app.upgrade(
                        PROGRAM.formatted(", long fee, long tax", ", p.fee(), p.tax()", ", n % 3, n % 4 / 3 * n")))
                .isEmpty();
        int ranOnOlder = 0;
        for (int i = 0; i < TURNS; i++) {
            int version = 1 + random.nextInt(3);
            app.switchTo(version);
            StringBuilder script = new StringBuilder();
            Turn turn = !waiting.isEmpty() && random.nextInt(3) == 0 ? resume() : call(random, version, script);
            if (turn.isParked()) {
                assertThat(version).as("%s: %s", script, turn.outcome()).isLessThan(3);
            } else {
                assertThat(turn.outcome()).isInstanceOf(Outcome.Data.class);
                ranOnOlder += version < 3 ? 1 : 0;
            }
            int place = random.nextInt(PLACES);
            if (model[place] != null && model[place].tax > 0) {
                assertThat(app.call("at", place)).contains(version < 3 ? "parked" : "tax=" + model[place].tax);
            }
            app.switchTo(3);
            assertThat(app.run("")).as("version %d ran %s", version, script).isEqualTo(Arrays.toString(model));
        }
        assertThat(ranOnOlder).isGreaterThan(TURNS / 20);
    }

    private Turn resume() {
        Turn turn = app.turnOf(waiting.getFirst().step);
        if (!turn.isParked()) {
            Setting setting = waiting.removeFirst().setting;
            model[setting.place] = setting.pay;
        }
        return turn;
    }

    private Turn call(Random random, int version, StringBuilder script) {
        Pay[] next = model.clone();
        List<Setting> later = new ArrayList<>();
        for (int acts = 1 + random.nextInt(3); acts > 0; acts--) {
            Verb verb = random.nextInt(5) == 0 ? Verb.MAKE : Verb.values()[random.nextInt(Verb.values().length)];
            int a = random.nextInt(PLACES);
            int b = random.nextInt(PLACES);
            script.append("%s %d %d %d;".formatted(verb, a, b, ++serial));
            Pay pay = next[a];
            Pay raised = pay == null ? null : new Pay(pay.name, pay.cents + 1, pay.fee, pay.tax);
            switch (verb) {
                case READ -> {}
                case MAKE ->
                    next[a] = new Pay(
                            "p" + serial, 0, version > 1 ? serial % 3 : 0, version > 2 ? serial % 4 / 3 * serial : 0);
                case COPY -> next[b] = pay;
                case MOVE, SWAP -> {
                    next[a] = verb == Verb.MOVE ? null : next[b];
                    next[b] = pay;
                }
                case RAISE -> next[a] = raised;
                case COPY_RAISED -> next[b] = raised;
                case REMOVE -> next[a] = null;
                case LATER -> later.add(new Setting(b, pay));
                case LATER_RAISED -> later.add(new Setting(b, raised));
            }
        }
        Turn turn = app.turn(script.toString());
        if (!turn.isParked()) {
            model = next;
            Bench.acts(turn, Act.Await.class).forEach(step -> waiting.add(new Waiting(step, later.removeFirst())));
        }
        return turn;
    }
}
