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
                "ann",
                null,
                isDirect,
                "payments",
                "4be1");
    }
}
