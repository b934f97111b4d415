package dev.vatline.node.warm;

import dev.vatline.api.Promise;
import java.util.List;

/** The steps of a {@link ScratchVat}. */
interface ScratchSteps {
    void round(long id, ScratchAccount near, ScratchAccount far, List<Promise<Long>> earlier);

    void note(Promise<Long> result);

    void expire(long id);
}
