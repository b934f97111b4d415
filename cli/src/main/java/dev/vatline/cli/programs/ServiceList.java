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

/**
 * The services, as far as their kernels answer.
 *
 * @param silentServices the names of those that did not describe themselves
 * @param silentKernels how many kernels did not say which names they keep
 */
record ServiceList(List<ServiceInfo> services, List<String> silentServices, int silentKernels) {
    /** @param patience how long to wait for any kernel but the client's own */
    static ServiceList ask(Client client, Duration timeout, Duration patience) {
        List<Promise<List<String>>> parts = askForNames(client, timeout);
        List<List<String>> answered = answers(client, parts, patience);
        Set<String> names = new TreeSet<>();
        answered.forEach(names::addAll);

        List<ServiceInfo> services = answers(
                client, names.stream().map(client.frontDesk()::describeService).toList(), patience);
        services.forEach(service -> names.remove(service.name()));
        return new ServiceList(services, List.copyOf(names), parts.size() - answered.size());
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
    private static <T> List<T> answers(Client client, List<Promise<T>> asked, Duration patience) {
        List<T> answers = new ArrayList<>();
        Duration left = patience;
        for (Promise<T> each : asked) {
            try {
                answers.add(client.await(each, left));
            } catch (Failure failure) {
                if (!failure.type().equals("Timeout")) {
                    throw failure;
                }
                left = Duration.ofMillis(1);
            }
        }
        return answers;
    }
}
