package dev.vatline.kernel;

import static dev.vatline.kernel.rig.Wording.padded;
import static dev.vatline.kernel.rig.Wording.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Play;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.Outcome;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ways in which a kernel's tables, disk or links are used without a bound, and that are not mended yet. */
class OpenBugsTest {
    private final Script script = new Script();
    private final Caller client = script.client;
    private final long ann = script.vat("ann", 1);
    private final long bob = script.vat("bob", 2);

    @Test
    @ExpectedToFail("the kernel does not know which promise a step will resolve")
    void promisesThatWaitForEachOtherThroughStepsFail() {
        script.on("knot", play -> {
            Act.MakePromise one = play.makePromise();
            Act.MakePromise other = play.makePromise();
            play.await(one.promise(), value("resolve", other.resolver()));
            play.await(other.promise(), value("resolve", one.resolver()));
            play.returns(one.promise());
        });
        long result = client.call(ann, value("knot"));
        script.rig.clock.runFor(3_600_000);

        assertThat(client.isTold(result)).isTrue();
    }

}
