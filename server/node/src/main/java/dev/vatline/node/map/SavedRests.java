package dev.vatline.node.map;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.base.Versions;
import dev.vatline.node.balance.Rests;
import dev.vatline.platform.Loop;

/** Keeps the balancer's {@link Rests} in a row of the keepers' group, so that they outlast its leader. */
record SavedRests(Rows rows, Loop clock) {
    private static final byte[] ROW = {40};

    /** Clocks that differ can end a rest early, or lengthen it by at most the time since it was saved. */
    Rests read() {
        byte[] saved = rows.get(ROW);
        return saved == null
                ? new Rests()
                : Decoder.whole(
                        saved,
                        in -> Rests.read(in, clock.steadyMillis() - Math.max(0, clock.wallMillis() - in.number())));
    }

    /** They are saved with the group's next commit. */
    void put(Rests rests, int clusterVersion) {
        if (clusterVersion >= Versions.V7) {
            Encoder out = new Encoder().number(clock.wallMillis());
            rests.write(out, clock.steadyMillis());
            rows.put(ROW, out.finish());
        }
    }
}
