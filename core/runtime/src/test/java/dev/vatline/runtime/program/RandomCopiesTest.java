package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random turns on a table and on a plain map. A script is pairs of a verb and one of three variables, and each change adds or
 * takes a number of its own. {@code -Dseeds=N} runs more.
 */
@Tag("long")
class RandomCopiesTest {
    private static final String PROGRAM = """
            Table<Long, Acct> t = table();
            static Acct first() { var all = new ArrayList<Long>(); for (long n = 0; n < 40; n++) all.add(n); return new Acct(all); }
            static Acct copy(Acct old) { return new Acct(new ArrayList<>(old.holds())); }
            static void play(String script, Supplier<Acct> get, Consumer<Acct> put, Function<UnaryOperator<Acct>, Acct> update) {
              Acct[] held = new Acct[3];
              for (int i = 0; i < script.length() / 2; i++) {
                int at = script.charAt(2 * i + 1) - '0'; Long added = 100L + i, taken = (long) i;
                switch (script.charAt(2 * i)) {
                  case 'g' -> held[at] = get.get();
                  case 'a' -> held[at].holds().add(added);
                  case 't' -> held[at].holds().remove(taken);
                  case 'p' -> put.accept(held[at]);
                  case 'q' -> put.accept(new Acct(held[at].holds()));
                  case 'c' -> put.accept(copy(held[at]));
                  case 'n' -> put.accept(first());
                  case 'u' -> held[at] = update.apply(old -> { old.holds().add(added); return old; });
                  case 'v' -> held[at] = update.apply(old -> copy(old));
                  case 'w' -> held[at] = update.apply(old -> { old.holds().add(added); return copy(old); });
                  default -> throw new AssertionError(); } } }
            String go(String what) {
              String script = what.substring(1); Acct[] row = {first()}; List<String> puts = new ArrayList<>();
              Consumer<Acct> put = a -> { t.put(1L, a); puts.add("" + a); };
              switch (what.charAt(0)) {
                case 'r' -> put.accept(first());
                case 'm' -> play(script, () -> row[0], a -> row[0] = a, f -> row[0] = f.apply(row[0]));
                case 't' -> play(script, () -> t.get(1L), put, f -> { Acct a = t.update(1L, f); puts.add("" + a); return a; });
                default -> row[0] = t.get(1L); }
              return puts.isEmpty() ? "" + row[0] : String.join(";", puts); }""";

    private static final String PLAIN = "";
    private static final String CHECKING = "Acct { Objects.requireNonNull(holds); }";
    private static final String COPYING = "Acct { holds = new ArrayList<>(holds); }";

    /** Whole pieces of work that get the row once, and put what they have changed or something that they computed from it. */
    private static final List<String> ONE_COPY = List.of(
            "g0a0p0",
            "g0t0p0",
            "g0a0q0",
            "g0a0c0",
            "g0a0p0a0p0",
            "g0a0c0a0c0",
            "g0t0n0",
            "g0n0t0",
            "n0",
            "u0",
            "v0",
            "w0");

    /** Those that may follow a read, since they use update or put the very copy. */
    private static final List<String> WITH_READS = List.of(
            "g1", "g1u0", "g1v0", "g1w0", "g0a0p0", "g0t0p0", "g1g0a0p0", "g0a0p0a0p0", "g0c0", "g0n0t0", "u0", "w0");

    private static final int TURNS = 2000 * Integer.getInteger("seeds", 1);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(strings = {PLAIN, CHECKING, COPYING})
    void batchesOfOrdinaryWorkRunAndLeaveWhatAMapWould(String constructor) {
        Versions app = program(constructor);
        for (int i = 0; i < TURNS; i++) {
            List<String> pieces = i % 2 == 0 ? ONE_COPY : WITH_READS;
            String script = random.ints(1 + random.nextInt(6), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());
            app.run("r");

            assertThat(app.run("t" + script)).as(script).doesNotStartWith("failed");
            assertThat(app.run("s")).as(script).isEqualTo(app.run("m" + script));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {PLAIN, CHECKING, COPYING})
    void aChangeThatAMapWouldKeepIsSavedUnlessTheTurnFailsOrALaterPutWins(String constructor) {
        Versions app = program(constructor);
        Map<String, Integer> counts = new TreeMap<>();
        for (int i = 0; i < TURNS; i++) {
            String script = anyScript();
            counts.merge(verdictOn(script, app, constructor.equals(COPYING) ? "cnvwq" : "cnvw"), 1, Integer::sum);
        }
        System.out.println(counts);

        assertThat(counts.keySet()).noneMatch(verdict -> verdict.startsWith("lost"));
        assertThat(counts.get("as a map")).isGreaterThan(TURNS / 3);
    }

    /** @param replacing the verbs that give the row a new list */
    private static String verdictOn(String script, Versions app, String replacing) {
        app.run("r");
        String puts = app.run("t" + script);
        if (puts.startsWith("failed")) {
            assertThat(puts).as(script).startsWith("failed: UnsavedChange");
            assertThat(script).containsAnyOf("a", "t");
            return "refused";
        }
        Set<Integer> lost = changesIn(app.run("m" + script));
        lost.removeAll(changesIn(app.run("s")));
        if (lost.isEmpty()) {
            return "as a map";
        }
        Pattern.compile(";").splitAsStream(puts).forEach(put -> lost.removeAll(changesIn(put)));
        if (lost.isEmpty()) {
            return "put, and then overwritten";
        }
        lost.removeIf(act -> wasToTheOnlyCopy(script, act));
        if (lost.isEmpty()) {
            return "only copy, and another value was put";
        }
        lost.removeIf(act -> cameAfterItsRowWasReplaced(script, act, replacing));
        return lost.isEmpty() ? "copy of a replaced row" : "lost in " + script;
    }

    private static boolean cameAfterItsRowWasReplaced(String script, int act, String replacing) {
        char variable = script.charAt(2 * act + 1);
        for (int at = 2 * act - 2;
                "guvw".indexOf(script.charAt(at)) < 0 || script.charAt(at + 1) != variable;
                at -= 2) {
            if (replacing.indexOf(script.charAt(at)) >= 0) {
                return true;
            }
        }
        return false;
    }

    /** The acts whose changes a row has. */
    private static Set<Integer> changesIn(String row) {
        Set<Integer> numbers = Pattern.compile("\\d+")
                .matcher(row)
                .results()
                .map(MatchResult::group)
                .map(Integer::valueOf)
                .collect(Collectors.toSet());
        Set<Integer> acts = new HashSet<>();
        for (int act = 0; act < 40; act++) {
            if (!numbers.contains(act) || numbers.contains(100 + act)) {
                acts.add(act);
            }
        }
        return acts;
    }

    /** Whether, at the next put, the changed copy was the only one got since the put before, or else what that had put. */
    private static boolean wasToTheOnlyCopy(String script, int act) {
        int next = act;
        while ("gat".indexOf(script.charAt(2 * next)) >= 0) {
            next++;
        }
        int gets = 0;
        int newest = -1;
        int before = next - 1;
        for (; before >= 0 && "gat".indexOf(script.charAt(2 * before)) >= 0; before--) {
            if (script.charAt(2 * before) == 'g' && gets++ == 0) {
                newest = before;
            }
        }
        newest = gets == 0 ? before : newest;
        return gets < 2
                && script.charAt(2 * next) < 'u'
                && newest < act
                && script.charAt(2 * newest + 1) == script.charAt(2 * act + 1);
    }

    private String anyScript() {
        StringBuilder script = new StringBuilder();
        boolean[] isHeld = new boolean[3];
        for (int acts = 1 + random.nextInt(8); acts > 0; acts--) {
            char verb = "gaatpqcnuvw".charAt(random.nextInt(11));
            int at = random.nextInt(3);
            if (!isHeld[at] && "atpqc".indexOf(verb) >= 0) {
                script.append('g').append(at);
            }
            isHeld[at] |= verb != 'n';
            script.append(verb).append(at);
        }
        return script.toString();
    }

    private static Versions program(String constructor) {
        return new Versions(source("record Acct(List<Long> holds) { " + constructor + " }" + PROGRAM, "", "go(what)"));
    }
}
