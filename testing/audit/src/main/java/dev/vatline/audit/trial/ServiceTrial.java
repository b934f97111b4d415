package dev.vatline.audit.trial;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Promise;
import dev.vatline.audit.check.Evidence;
import dev.vatline.audit.check.ServiceEvidence;
import dev.vatline.audit.cluster.OutsideProcess;
import dev.vatline.audit.vats.Outside;
import dev.vatline.audit.vats.Porter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A vat sends numbered calls down one lane of a service, without waiting. */
public final class ServiceTrial implements Trial {
    private static final int CALLS = 50;

    private final List<String> services;
    private @Nullable Map<String, List<ServiceEvidence.Attempt>> record;

    public ServiceTrial(List<String> services) {
        this.services = services;
    }

    @Override
    public Supplier<Evidence> run(Stage stage, Random random) {
        String lane = stage.newName();
        Outside service = stage.client.service(services.get(random.nextInt(services.size())), Outside.class, lane);
        Outside porter =
                stage.create(lane, Outside.class, Blueprint.of(Porter.class, service), stage.anyKernel(random));
        List<Promise<String>> results = IntStream.range(0, CALLS)
                .mapToObj(number -> porter.stamp(lane, number))
                .toList();
        List<String> answers = results.stream().map(stage::await).toList();
        return () -> new ServiceEvidence(lane, answers, finalRecord(stage).getOrDefault(lane, List.of()));
    }

    private synchronized Map<String, List<ServiceEvidence.Attempt>> finalRecord(Stage stage) {
        record = record == null ? OutsideProcess.attempts(stage.cluster) : record;
        return record;
    }
}
