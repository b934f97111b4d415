package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one kind of {@link Bead}. */
final class RingBead extends Durable<BeadSteps> implements Bead, BeadSteps {
    private static final Duration PAUSE = Duration.ofMillis(300);

    private @Nullable Bead next;

    @Override
    public Promise<Void> link(Bead next) {
        this.next = next;
        return Promise.done();
    }

    @Override
    public void circle(int hopsLeft, Actor keeper, Target end) {
        if (hopsLeft == 0) {
            end.tell(Note.numbered(0, 0));
            return;
        }
        switch (hopsLeft % 6) {
            case 0 -> after(PAUSE).goOn(hopsLeft, keeper, end);
            case 1 -> after(keeper.newAlarm().sleep(PAUSE)).goOn(hopsLeft, keeper, end);
            case 2 -> keeper.giveBack(Objects.requireNonNull(next), PAUSE).circle(hopsLeft - 1, keeper, end);
            default -> goOn(hopsLeft, keeper, end);
        }
    }

    @Override
    public void goOn(int hopsLeft, Actor keeper, Target end) {
        Objects.requireNonNull(next).circle(hopsLeft - 1, keeper, end);
    }
}
