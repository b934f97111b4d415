package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;

/** A table's rows are found only while its keys are made as they were. */
class KeyChangesTest {
    private static final String TABLE = " Table<Iban, Long> t = table();";
    private static final String PLAIN = "record Iban(String text) {}";
    private static final String UPPER = "record Iban(String text) { Iban { text = text.toUpperCase(); } }";
    private static final String CASES = """
            case 'open' -> t.put(new Iban('de89'), 500L);
            case 'sweep' -> t.read(t.all(), 9).rows().forEach(row -> t.remove(row.key()));""";

    private final Versions app = new Versions(version(PLAIN));

    @Test
    void aKeyCannotGainAMigration() {
        String migrating = "record Iban(String text) { record Old(String text) {}"
                + " @Migration(from = 1) static Iban of(Old old) { return new Iban(old.text().trim()); } }";
        assertThat(app.upgrade(Jars.compile(version(migrating)), true))
                .singleElement()
                .asString()
                .contains("t{}.key gains a @Migration");
    }

    @Test
    void aConstructorThatChangesKeysIsRefusedAndParksAScanIfItIsAllowed() {
        app.run("open");
        assertThat(app.upgrade(version(UPPER))).singleElement().asString().contains("has changed");
        assertThat(app.upgrade(Jars.compile(version(UPPER)), true)).isEmpty();
        assertThat(app.run("sweep")).startsWith("parked: WouldLoseData").contains("would change the saved key");
        app.switchTo(1);
        assertThat(app.run("")).isEqualTo("500");
    }

    @Test
    void aChangeInWhatTheConstructorCallsIsSeen() {
        String calling =
                "static String tidy(String s) { return s.%s(); } record Iban(String text) { Iban { text = tidy(text); } }";
        Versions tidy = new Versions(version(calling.formatted("strip")));
        assertThat(tidy.upgrade(
                        version("\n\n long added;" + calling.formatted("strip").replace("tidy", "clean"))))
                .isEmpty();
        assertThat(tidy.upgrade(version("long added;" + calling.formatted("toUpperCase"))))
                .hasSize(1);
    }

    @Test
    void aConstructorMayStartToCheckItsKey() {
        app.run("open");
        assertThat(app.upgrade(version(
                        "record Iban(String text) { Iban { if (text.isEmpty()) throw new Refusal(\"empty\"); } }")))
                .isEmpty();
        assertThat(app.run("")).isEqualTo("500");
    }

    private static String version(String key) {
        return source(key + TABLE, CASES, "t.get(new Iban('de89'))");
    }
}
