package dev.vatline.simulator.overload;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;

final class Counter extends Durable<Void> implements Sink {
    private int taken;

    @Override
    public Promise<Void> take(int number, byte[] padding) {
        if (number != ++taken) {
            throw new Refusal("got " + number + " in place of " + taken);
        }
        return Promise.done();
    }

    @Override
    public Promise<Integer> taken() {
        return Promise.of(taken);
    }

    @Override
    public Promise<byte[]> give(int bytes) {
        return Promise.of(new byte[bytes]);
    }
}
