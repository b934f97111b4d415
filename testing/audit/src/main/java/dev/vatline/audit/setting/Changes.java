package dev.vatline.audit.setting;

import dev.vatline.audit.cluster.Waiting;
import dev.vatline.audit.trial.Stage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Keeps a program changing, so that faults fall in the middle of upgrades and rollbacks. */
final class Changes {
    private Changes() {}

    static void whileChanging(Stage stage, Runnable work) {
        AtomicBoolean isOver = new AtomicBoolean();
        CompletableFuture<?> changing = Waiting.start(() -> {
            while (!isOver.get()) {
                Waiting.sleep(1500);
                stage.program.change();
            }
        });
        try {
            work.run();
        } finally {
            isOver.set(true);
        }
        changing.join();
    }
}
