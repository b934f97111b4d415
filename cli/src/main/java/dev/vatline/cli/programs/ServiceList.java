package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.service.ServiceInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * The services, as far as their kernels answer.
 *
 * @param pausedServices the names of those that are paused, and so cannot describe themselves
 * @param silentServices the names of the others that did not describe themselves
 * @param silentKernels how many kernels did not say which names they keep
 */
record ServiceList(
        List<ServiceInfo> services, List<String> pausedServices, List<String> silentServices, int silentKernels) {
    /** @param patience how long to wait for any kernel but the client's own */
    static ServiceList ask(Client client, Duration timeout, Duration patience) {
        List<Promise<List<String>>> parts = askForNames(client, timeout);
        List<List<String>> answered = answers(client, parts, patience, _ -> {});
        Set<String> names = new TreeSet<>();
        answered.forEach(names::addAll);

        List<String> asked = List.copyOf(names);
        List<String> paused = new ArrayList<>();
        List<ServiceInfo> services = answers(
                client,
                asked.stream().map(client.frontDesk()::describeService).toList(),
                patience,
                place -> paused.add(asked.get(place)));
        paused.forEach(names::remove);
        services.forEach(service -> names.remove(service.name()));
        return new ServiceList(services, paused, List.copyOf(names), parts.size() - answered.size());
    }

    boolean lacksAny() {
        return !silentServices.isEmpty() || silentKernels > 0;
    }

    private static List<Promise<List<String>>> askForNames(Client client, Duration timeout) {
        FrontDesk desk = client.frontDesk();
        try {
            return client.await(desk.servicesByKernel(), timeout);
        } catch (Failure failure) {
            if (failure.type().equals("UnknownMethod")) {
                return List.of(Promise.of(client.await(desk.services(), timeout)));
            }
            throw failure;
        }
    }

    /** All were asked together, so once one has had its time, the rest have too. */
    private static <T> List<T> answers(Client client, List<Promise<T>> asked, Duration patience, IntConsumer paused) {
        List<T> answers = new ArrayList<>();
        Duration left = patience;
        for (int place = 0; place < asked.size(); place++) {
            try {
                answers.add(client.await(asked.get(place), left));
            } catch (Failure failure) {
                switch (failure.type()) {
                    case "Timeout" -> left = Duration.ofMillis(1);
                    case "ServicePaused" -> paused.accept(place);
                    default -> throw failure;
                }
            }
        }
        return answers;
    }
}
