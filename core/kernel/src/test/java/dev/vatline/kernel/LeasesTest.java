package dev.vatline.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.base.Names;
import dev.vatline.kernel.rig.Caller;
import dev.vatline.kernel.rig.Script;
import dev.vatline.wire.Act;
import dev.vatline.wire.session.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Clients must not use up a kernel's serial numbers. */
class LeasesTest {
    private final Script script = new Script();
    private final Caller client = script.client;

    @AfterEach
    void nothingIsLeft() {
        script.finish();
    }

    @Test
    void sessionsThatComeAndGoShareTheirLeasesAndNoName() {
        List<Long> names = new ArrayList<>();
        for (int visit = 0; visit < 100; visit++) {
            Caller visitor = script.caller(0, "visitor " + visit, visit % 2 == 0);
            long object = visitor.line.fresh(Names.Kind.OBJECT);
            assertThat(visitor.refusal(null, new Act.MakeObject(object))).isNull();
            names.add(Names.serial(object));
            visitor.line.leave();
            script.rig.clock.runFor(10);
        }

        assertThat(names).doesNotHaveDuplicates();
        assertThat(names.getLast() - names.getFirst()).isLessThan(1000);
    }

    @Test
    void aNameThatAnEarlierSessionHasUsedIsRefused() {
        Caller first = script.caller(0, "first", false);
        long object = first.export();
        first.line.leave();
        script.settle();

        assertThat(script.caller(0, "second", false)
                        .refusal(null, new Act.MakeObject(object))
                        .type())
                .isEqualTo("IllegalAct");
    }

    @Test
    void anEmptyRequestGetsAClientOneFullLease() {
        assertThat(client.events(Event.Lease.class)).hasSize(1);

        client.refusal(null);
        client.refusal(null);

        assertThat(client.events(Event.Lease.class)).hasSize(2).last().returns(1 << 18, Event.Lease::serials);
    }

    @Test
    void aClientCannotSkipToItsNextLease() {
        client.refusal(null);
        Event.Lease second = client.events(Event.Lease.class).getLast();

        assertThat(client.refusal(null, new Act.MakeObject(Names.of(0, second.firstSerial(), Names.Kind.OBJECT)))
                        .type())
                .isEqualTo("IllegalAct");
        assertThat(client.events(Event.Lease.class)).hasSize(2);
    }
}
