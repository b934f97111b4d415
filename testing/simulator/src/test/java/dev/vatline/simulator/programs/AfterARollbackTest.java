package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.vatline.simulator.World;
import dev.vatline.values.directory.FrontDesk.Intent;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that follow a rollback or the end of a trial, when the version that runs is not the newest. */
class AfterARollbackTest {
    @TempDir
    Path builds;

    @Test
    void aRepeatedRollbackIsRefusedAndGoingForwardNeedsTheVersion() {
        App app = start("long a;", "");
        app.upgrade(source("long a, b;", ""));
        app.upgrade(source("long a, b, c;", ""));
        assertThat(app.rollBack().version()).isEqualTo(2);

        assertThatThrownBy(app::rollBack).hasMessageContaining("rolled back from version 3, and runs version 2");

        assertThat(app.rollBackTo(2).version()).isEqualTo(2);
        assertThatThrownBy(app::rollBack).hasMessageContaining("runs version 2");
        assertThat(app.rollBackTo(3).version()).isEqualTo(3);
        assertThat(app.rollBack().version()).isEqualTo(2);
    }

    @Test
    void aRepeatedRollbackThatEndedATrialTakesNoFurtherStepBack() {
        App app = start("long a;", "");
        app.upgrade(source("long a, b;", ""));
        app.startTrial(source("long a, b, c;", ""), Intent.UPGRADE, "acct/*");
        assertThat(app.rollBack().version()).isEqualTo(2);

        assertThatThrownBy(app::rollBack).hasMessageContaining("rolled back from version 3, and runs version 2");

        assertThat(app.rollBackTo(1).version()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ended trial", "running trial", "rollback"})
    void aFieldOfTheRunningVersionCannotBeRenamedThoughALaterVersionLackedIt(String past) {
        App app = start("long held;", "");
        if (past.equals("rollback")) {
            app.upgrade(source("", ""));
        } else {
            app.startTrial(source("", ""), Intent.UPGRADE, "test/*");
        }
        if (!past.equals("running trial")) {
            app.rollBack();
        }

        assertThatThrownBy(() -> app.upgrade(source("long reserved;", "")))
                .hasMessageContaining("held is removed and app.Vat.reserved is added");

        app.upgrade(source("@SavedAs(\"held\") long reserved;", ""));
    }

    @Test
    void aStepOfTheRunningVersionCannotChangeOrGoUnaskedThoughATrialLackedIt() {
        App app = start("public void due(long day) {}", "void due(long day);");
        app.startTrial(source("", ""), Intent.UPGRADE_WITH_REMOVALS, "test/*");
        app.rollBack();

        assertThatThrownBy(() -> app.upgrade(source("public void due(String day) {}", "void due(String day);")))
                .hasMessageContaining("was long and is now");
        assertThatThrownBy(() -> app.upgrade(source("long other;", ""))).hasMessageContaining("due() is removed");

        app.release(source("long other;", ""), Intent.UPGRADE_WITH_REMOVALS);
    }

    private App start(String members, String steps) {
        return new App(World.plan().regions("east").replicas(1), builds, source(members, steps));
    }

    private static String source(String members, String steps) {
        return """
                interface Account extends Remote {}
                interface Steps { void idle(); %s }
                class Vat extends Durable<Steps> implements Account, Steps { public void idle() {} %s }""".formatted(steps, members);
    }
}
