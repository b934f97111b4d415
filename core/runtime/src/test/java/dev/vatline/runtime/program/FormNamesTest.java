package dev.vatline.runtime.program;

import static dev.vatline.runtime.program.Versions.source;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.Jars;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upgrade checks that a component's name never changes its meaning. */
class FormNamesTest {
    private static final String OLD = "(String iban, int count, List<Long> fees, long euros)";

    private final Versions app = new Versions(source("record Pay" + OLD + " {} Pay pay;", "", "0"));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String iban, int count                  | return new Pay(old.iban(), old.count(), old.euros() * 100);
            Optional<String> iban, long count       | return new Pay(Optional.ofNullable(old.iban), old.count(), 1);
            BigDecimal count, List<Long> fees       | return new Pay(BigDecimal.valueOf(old.count()), new ArrayList<>(old.fees()), 1);
            @SavedAs("iban") String account         | String kept = old.iban(); return old.euros() > 0 ? new Pay(kept, 1) : new Pay(kept, 0);
            String iban                             | return make(old); } static Pay make(Old from) { return new Pay(from.iban(), 1);
            String iban                             | record Via(String id) {} return new Pay(new Via(old.iban()).id(), 1);
            String account                          | return new Pay(old.iban().toUpperCase(), 1);
            """)
    void aMigrationThatPassesEachKeptComponentStraightThroughIsAccepted(String kept, String body) {
        assertThat(app.upgrade(migrated(kept + ", long cents", body))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long euros                  | return new Pay(old.euros() * 100, 1);                               | euros
            String iban                 | return new Pay(old.iban().toUpperCase(), 1);                        | iban
            long count                  | return new Pay(old.euros(), 1);                                     | count
            int euros                   | return new Pay((int) old.euros(), 1);                               | euros
            BigDecimal euros            | return new Pay(BigDecimal.valueOf(old.euros(), 2), 1);              | euros
            long euros                  | return old.count() > 0 ? new Pay(old.euros(), 1) : new Pay(0, 1);   | euros
            long euros                  | long n = old.euros(); for (long fee : old.fees()) n += fee; return new Pay(n, 1); | euros
            int count                   | int n = old.count(); n++; return new Pay(n, 1);                     | count
            List<Long> fees             | old.fees().replaceAll(n -> n * 100); return new Pay(old.fees(), 1); | fees
            """)
    void aMigrationThatMayChangeAKeptComponentNeedsAVouch(String kept, String body, String name) {
        byte[] next = Jars.compile(migrated(kept + ", long cents", body));

        assertThat(app.upgrade(next, false))
                .singleElement()
                .asString()
                .startsWith("app.A.pay." + name + " keeps its name")
                .endsWith("--vouch record:app.A.pay." + name);
        assertThat(app.upgrade(next, false, "record:app.A.pay." + name)).isEmpty();
    }

    @Test
    void aFormNeedsANewNameThatIsNotOptional() {
        String next = migrated("long euros, Optional<Long> cents", "return new Pay(old.euros(), Optional.empty());");

        assertThat(app.upgrade(next)).singleElement().asString().startsWith("app.A.pay#2 has only components");
    }

    @Test
    void aLaterUpgradeCannotGiveAnEarlierFormsNameAnotherMeaning() {
        assertThat(app.upgrade(migrated("long cents", "return new Pay(old.euros() * 100);")))
                .isEmpty();

        assertThat(app.upgrade(migrated("long cents, long count", "return new Pay(old.euros() * 100, 0);")))
                .singleElement()
                .asString()
                .startsWith("app.A.pay.count keeps its name");
    }

    @Test
    void aMigrationThatAnEarlierReleaseAcceptedMayStayAndCanBeFollowedByARenaming() {
        String inCents = migrated("long euros", "return new Pay(old.euros() * 100);");
        Versions earlier = new Versions(inCents);
        String renamed = migrated(
                "long cents",
                "return new Pay(old.euros() * 100); }"
                        + " record Second(long euros) {} @Migration(from = 2) static Pay of(Second old) { return new Pay(old.euros());");

        assertThat(earlier.upgrade(inCents.replace("Pay pay;", "Pay pay; int n;")))
                .isEmpty();
        assertThat(earlier.upgrade(renamed.replace("Pay pay;", "Pay pay; int n;")))
                .isEqualTo(List.of());
    }

    private static String migrated(String components, String body) {
        return source(
                "record Pay(%s) { record Old%s {} @Migration(from = 1) static Pay of(Old old) { %s } } Pay pay;"
                        .formatted(components, OLD, body),
                "",
                "0");
    }
}
