package dev.vatline.cli.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.values.topic.Story;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCommandTest {
    @Test
    void aCallThatAVatMadeIsNotShownAsTheHoldersOwn() {
        assertThat(HistoryCommand.describe(approval(true))).startsWith("noon  ann  hub approve(\"p1\")");
        assertThat(HistoryCommand.describe(approval(false))).startsWith("noon  for ann  hub approve(\"p1\")");
    }

    @Test
    void aStoryThatMayLackTurnsSaysSoEvenIfItHasNone() {
        assertThat(HistoryCommand.tell(List.of(approval(true)), true)).contains("approve", "may be missing");
        assertThat(HistoryCommand.tell(List.of(), true)).contains("may be missing");
        assertThat(HistoryCommand.tell(List.of(approval(true)), false)).doesNotContain("may be missing");
    }

    private static Story.Turn approval(boolean isDirect) {
        return new Story.Turn(
                "noon",
                0,
                "hub",
                "approve",
                false,
                List.of("p1"),
                Story.Ending.RETURNED,
                1,
                null,
                "ann",
                null,
                isDirect,
                "payments",
                "4be1");
    }
}
