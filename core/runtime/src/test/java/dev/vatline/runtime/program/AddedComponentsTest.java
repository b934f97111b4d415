package dev.vatline.runtime.program;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A record's constructor and migrations must accept each old record, and make the same of it at every reading. */
class AddedComponentsTest {
    private final Versions app = new Versions(source("", "", "case 'put' -> t.put(1L, new Row(5));"));

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            int n            => if (n <= 0) throw new Refusal("no");
            long n           => if (cents < 0 || n < 1) throw new Refusal("no");
            long n           => if (n == 0 && cents > 0) throw new Refusal("no");
            long n           => if (n + 1 != cents) throw new Refusal("no");
            int n            => check(cents == 0 || n > 0);
            boolean n        => check(n);
            int n            => Month.of(n);
            int n            => check(cents / n > 0);
            List<Long> n     => check(!n.isEmpty());
            Optional<Long> n => n.orElseThrow();
            """)
    void aCheckThatOldRecordsCouldFailNeedsAMigration(String component, String body) {
        assertThat(upgrade(component, "Row { " + body + " }"))
                .singleElement()
                .asString()
                .contains("add a @Migration that gives it a value");
        assertThat(upgrade(component, "Row { " + body + " } " + migration("null")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            long n             => if (n < 0) throw new Refusal("no: " + n); check(cents > 0);
            long n             => check(cents > 0 && n >= 0);
            double n           => if (n < 0 || n > 1 || cents < 0) throw new Refusal("%s".formatted(n));
            int n              => if (n == 0) n = 1; check(n > 0);
            boolean n          => if (n && cents > 9) throw new Refusal("no");
            List<Long> n       => n = n == null ? List.of() : List.copyOf(n); check(n.size() < 9);
            List<Long> n       => n = new ArrayList<>(n); for (long each : n) check(each > 0);
            Optional<String> n => Objects.requireNonNull(n); n.ifPresent(it -> check(!it.isBlank()));
            Optional<String> n => check(n.orElse("").length() < 9);
            Optional<String> n => n = n.or(() -> Optional.of("EUR"));
            Optional<String> n => check(cents < System.currentTimeMillis());
            """)
    void anyOtherConstructorIsAccepted(String component, String body) {
        app.run("put");
        assertThat(upgrade(component, "Row { " + body + " }")).isEmpty();
        assertThat(app.run("")).startsWith("Row[cents=5, n=").isEqualTo(app.run(""));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Optional<Instant> n => if (n.isEmpty()) n = Optional.of(Instant.now());
            Optional<UUID> n    => n = n.or(() -> Optional.of(UUID.randomUUID()));
            Optional<UUID> n    => n = Optional.of(n.orElseGet(UUID::randomUUID));
            long n              => if (n == 0) n = new Random().nextLong();
            long n              => if (n == 0) n = uniqueId();
            boolean n           => n = n || Math.random() > 0.5;
            List<Instant> n     => if (n.isEmpty()) n.add(now());
            """)
    void aComponentCannotBeFilledFromAClockOrByChance(String component, String body) {
        assertThat(upgrade(component, "Row { " + body + " }"))
                .singleElement()
                .asString()
                .endsWith("--vouch record:app.A.t.value.n");
    }

    @Test
    void aMigrationCannotUseAClock() {
        byte[] next = Jars.compile(source(", Instant n", migration("new Row(old.cents(), Instant.now())"), ""));

        assertThat(app.upgrade(next, true)).singleElement().asString().contains("each reading would give another");
        assertThat(app.upgrade(next, false, "record:app.A.t.value")).isEmpty();
        assertThat(app.upgrade(next, false)).isEmpty();
    }

    @Test
    void whatAnAddedComponentIsFilledWithCannotChange() {
        String filling = "Row { if (n.isEmpty()) n = Optional.of(\"EUR\"); }";
        assertThat(upgrade("Optional<String> n", filling)).isEmpty();

        assertThat(upgrade("Optional<String> n", filling.replace("EUR", "USD"))).hasSize(1);
        assertThat(upgrade("Optional<String> n", "")).hasSize(1);
        assertThat(upgrade("long fee, Optional<String> n", filling.replace("{", "{ check(fee >= 0);")))
                .isEmpty();
    }

    private List<String> upgrade(String component, String members) {
        return app.upgradeKeepingNames(source(", " + component, members, ""));
    }

    private static String migration(String result) {
        return "record Old(long cents) {} @Migration(from = 1) static Row of(Old old) { return " + result + "; }";
    }

    private static String source(String components, String members, String cases) {
        return Versions.source(
                "static void check(boolean is) { if (!is) throw new Refusal(\"no\"); }"
                        + " record Row(long cents%s) { %s } Table<Long, Row> t = table();"
                                .formatted(components, members),
                cases,
                "t.get(1L)");
    }
}
