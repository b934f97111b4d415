package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** Each row has what stands beside the key, how its constructor makes its text, and a word in those that changes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final java.util.regex.Pattern GAP = java.util.regex.Pattern.compile("_"); | GAP.matcher(text).replaceAll("") | "_" | "[_-]"
            static final String ONE = String.valueOf(1), GAP = ONE + ONE;                    | text.replace(GAP, "")            | (1) | (2)
            ''                                                                               | Optional.of(text).map(String::strip).get() | strip | toUpperCase
            interface Rule { String of(String s); } static class Tidy implements Rule { public String of(String s) { return s.strip(); } } | ((Rule) new Tidy()).of(text) | strip | toUpperCase
            """)
    void aChangeInAConstantAReferenceOrAnImplementationIsSeen(String beside, String made, String before, String after) {
        String key = beside + " record Iban(String text) { Iban { text = " + made + "; } }";
        Versions tidy = new Versions(version(key));
        String unrelated = "static final List<Long> OTHER = List.of(7L); ";
        assertThat(tidy.upgrade(version(unrelated + key))).isEmpty();
        assertThat(tidy.upgrade(version(unrelated + key.replace(before, after))))
                .singleElement()
                .asString()
                .contains("has changed");
    }

    @Test
    void aChangeToAnArrayInPlaceIsSeen() {
        String key = "record Tag(byte[] bytes) { Tag { %s } } Table<Tag, Long> t = table();";
        Versions tags = new Versions(source(key.formatted(""), "", "0"));
        assertThat(tags.upgrade(source(key.formatted("Arrays.sort(bytes);"), "", "0")))
                .isNotEmpty();
    }

    /** Each row has the body of a key's constructor in two versions. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                   | Arrays.sort(in.bytes());
            for (int i = 0; i < 4; i += 2) s = s.strip();        | for (int i = 0; i < 4; i += 1) s = s.strip();
            if (s.isBlank()) { s = s.strip(); s = s.repeat(2); } | if (s.isBlank()) { s = s.strip(); } s = s.repeat(2);
            switch (s.length()) { case 1: s = s.strip(); }       | switch (s.length()) { case 2: s = s.strip(); }
            """)
    void aChangeInANestedArrayAStepOrAJumpIsSeen(String before, String after) {
        String key =
                "record In(byte[] bytes) {} record Tag(In in, String s) { Tag { %s } } Table<Tag, Long> t = table();";
        Versions tags = new Versions(source(key.formatted(before), "", "0"));
        assertThat(tags.upgrade(source("\n\nlong added; " + key.formatted(before), "", "0")))
                .isEmpty();
        assertThat(tags.upgrade(source("long added; " + key.formatted(after), "", "0")))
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
