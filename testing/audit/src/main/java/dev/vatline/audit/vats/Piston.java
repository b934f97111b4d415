package dev.vatline.audit.vats;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import java.util.Random;

/** The one kind of {@link Pump}. */
public final class Piston extends Durable<PistonSteps> implements Pump, PistonSteps {
    private static final int CALLS_A_TURN = 20;

    private long sent;
    private long answers;

    /** Random, so that no store can compress a backlog away. */
    static byte[] contents(long number, int bytes) {
        byte[] contents = new byte[bytes];
        new Random(number).nextBytes(contents);
        return contents;
    }

    @Override
    public Promise<Void> pump(Tank tank, int calls, int bytesEach) {
        return stroke(tank, calls, bytesEach);
    }

    @Override
    public Promise<Void> stroke(Tank tank, int calls, int bytesEach) {
        for (int i = 0; i < CALLS_A_TURN && sent < calls; i++) {
            sent++;
            Promise<Long> answer = tank.pour(sent, contents(sent, bytesEach));
            after(answer).answered(sent, answer);
        }
        return sent < calls ? later().stroke(tank, calls, bytesEach) : Promise.done();
    }

    @Override
    public void answered(long number, Promise<Long> answer) {
        if (answer.succeeded() && answer.get() == number) {
            answers++;
        }
    }

    @Override
    public Promise<Long> answers() {
        return Promise.of(answers);
    }
}
