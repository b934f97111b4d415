package dev.vatline.platform.inject;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.platform.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConditionsTest {
    private static final Party EU_1 = new Party("eu-1", "eu");
    private static final Party EU_2 = new Party("eu-2", "eu");
    private static final Party US_1 = new Party("us-1", "us");

    @Test
    void delayIsBetweenRegionsAndTheLastRuleCounts() {
        Conditions conditions = Conditions.NONE.withDelayMillis(40).with(new Rule(Rule.Kind.DELAY, "eu-2", "us", 0.5));
        assertThat(conditions.delayNanos(EU_1, EU_2)).isZero();
        assertThat(conditions.delayNanos(EU_1, US_1)).isEqualTo(40_000_000);
        assertThat(conditions.delayNanos(EU_2, US_1)).isEqualTo(500_000);
        assertThat(conditions.delayNanos(US_1, EU_2)).isEqualTo(40_000_000);
    }

    @Test
    void aRegionThatIsCutOffStillHearsItself() {
        Conditions conditions = Conditions.NONE.withDelayMillis(40).withPartition("eu", "elsewhere");
        assertThat(conditions.route(EU_1, US_1).cut()).isTrue();
        assertThat(conditions.route(US_1, EU_1).cut()).isTrue();
        assertThat(conditions.route(EU_1, EU_2).cut()).isFalse();
        assertThat(conditions.healed()).isEqualTo(Conditions.NONE.withDelayMillis(40));
    }

    @Test
    void theFileReadsBackAndAMistakeNamesItsLine(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("conditions");
        var written = new ConditionsFile(
                Map.of(new Address("127.0.0.1", 7), EU_1), Conditions.NONE.withLossPercent(0.25), true);
        written.write(file);
        assertThat(ConditionsFile.read(file)).isEqualTo(written);

        Files.writeString(file, "\uFEFFvatline conditions 1\r\n\r\nLoss any any 200\r\n");
        assertThatThrownBy(() -> ConditionsFile.read(file))
                .hasMessageEndingWith("line 3: loss must be from 0 to 50, not 200.0");
    }
}
