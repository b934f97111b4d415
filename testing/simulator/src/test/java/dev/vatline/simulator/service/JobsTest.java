package dev.vatline.simulator.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import dev.vatline.values.service.HttpStatus;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.service.WorkerDesk.Job;
import dev.vatline.values.service.WorkerDesk.Report;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a service hands to a worker, and when, as a node's poster sees it. */
class JobsTest {
    interface Bank extends Remote {
        void pay();
    }

    private static final String TRACE = "5b8aa5a2d2c872e8321cf37308d69df2";
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final WorkerDesk desk;

    JobsTest() {
        world.createService("bank", ServicePolicy.DEFAULT);
        desk = client.frontDesk().joinService("bank");
    }

    @ParameterizedTest
    @CsvSource({"PT10S, PT10S", "P1D, PT1M"})
    void aCallRestsForAsLongAsItsReceiverAsksUpToTheLongestDelay(Duration asked, Duration rest) {
        client.lookup("bank", Bank.class).pay();
        long number = take().getFirst().number();
        var report = new Report(number, null, null, HttpStatus.failure(429, asked, ""), false);
        client.await(desk.exchange(List.of(report), 0, false));
        world.run(rest.minus(SECOND.multipliedBy(2)));
        assertThat(take()).isEmpty();

        world.run(SECOND);
        assertThat(take()).extracting(Job::number).containsExactly(number);
    }

    @Test
    void aTraceGoesOnThroughAWorkersOwnCallsAndReachesNoOtherCall() {
        world.createService("front", ServicePolicy.DEFAULT);
        Client process = world.client("east");
        process.serve(
                "front",
                Bank.class,
                () -> process.service("bank", Bank.class, "traced").pay());
        client.traced("00-" + TRACE + "-051581bf3cb55c13-01", () -> {
            client.lookup("front", Bank.class).pay();
            return null;
        });
        world.run(SECOND);
        client.service("bank", Bank.class, "plain").pay();

        assertThat(take())
                .extracting(job -> job.lane().orElseThrow() + " "
                        + job.traceparent()
                                .map(header -> header.substring(3, 35))
                                .orElse("none"))
                .containsExactly("traced " + TRACE, "plain none");
    }

    private List<Job> take() {
        world.run(SECOND);
        return client.await(desk.exchange(List.of(), 2, false)).jobs();
    }
}
