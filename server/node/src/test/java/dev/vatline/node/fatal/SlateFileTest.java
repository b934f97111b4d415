package dev.vatline.node.fatal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.runtime.fatal.Charge;
import dev.vatline.runtime.fatal.Culprit;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlateFileTest {
    private static final Culprit TOLD = new Culprit(77, 401, -5, Charge.STUCK, 1_000);

    @Test
    void theNextProcessRepeatsTheVeryAccusationThatPeersHaveHeard(@TempDir Path folder) {
        SlateFile.open(folder).write(0, TOLD);

        assertThat(SlateFile.open(folder).found()).containsExactly(TOLD);
    }

    @Test
    void aTurnThatWasOnlyWrittenDownIsANewAccusation(@TempDir Path folder) {
        SlateFile slate = SlateFile.open(folder);
        slate.write(0, TOLD);
        slate.wipe(0);
        slate.write(0, new Culprit(0, 401, -5, Charge.SUSPECTED, 1_000));

        assertThat(SlateFile.open(folder).found()).singleElement().satisfies(found -> {
            assertThat(found.id()).isNotIn(0L, TOLD.id());
            assertThat(found.charge()).isEqualTo(Charge.SUSPECTED);
        });
    }
}
