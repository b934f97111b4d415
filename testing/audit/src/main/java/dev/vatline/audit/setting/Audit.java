package dev.vatline.audit.setting;

import dev.vatline.audit.check.Report;
import dev.vatline.audit.check.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/** Plays the settings one after another, and reports on every claim. */
public final class Audit {
    private static final String LAST_RELEASE = System.getProperty("lastRelease", "");
    private static final List<Setting> SETTINGS = List.of(
            new OneRegion(),
            new Regions(),
            new Spread("spread", true),
            new Spread("spread-default", false),
            new SixReplicas(),
            new Moves(),
            new LostRegion(),
            new Placements(),
            new LostZone(),
            new OneReplica(),
            new Membership(),
            new ForgottenPasts(),
            new FewerKernels(),
            new Rolling(),
            new LastRelease(Path.of(LAST_RELEASE)),
            new Rotation(),
            new Backups(),
            new Services(),
            new Events(),
            new Backlog(),
            new LargeValues(),
            new Clocks());

    private Audit() {}

    /** Takes the checkout, a seed, and the names of the settings if not all are wanted. */
    public static void main(String[] arguments) throws IOException {
        List<String> wanted = Arrays.stream(arguments).skip(2).toList();
        List<String> known = SETTINGS.stream().map(Setting::name).toList();
        if (!arguments[1].matches("\\d{1,18}") || !known.containsAll(wanted)) {
            System.err.println("Usage: vatline audit [SEED [SETTING...]]. The settings are " + known + ".");
            System.exit(2);
        }
        if (wanted.contains(LastRelease.NAME) && LAST_RELEASE.isEmpty()) {
            System.err.println(
                    "Usage: vatline audit SEED last-release FOLDER, where FOLDER has that release's vatline and lib.");
            System.exit(2);
        }
        Path checkout = Path.of(arguments[0]);
        Path folder = Files.createTempDirectory(checkout.resolve("testing/audit/target"), "run-");
        System.out.println("Seed " + arguments[1] + ". The records and the nodes' logs go to " + folder);

        SequencedMap<String, Verdict> verdicts = new LinkedHashMap<>();
        List<CompletableFuture<?>> endings = new ArrayList<>();
        for (Setting setting : SETTINGS) {
            if (wanted.isEmpty() ? setting.runsUnasked() : wanted.contains(setting.name())) {
                Run run = new Run(setting, checkout, folder, Long.parseLong(arguments[1]));
                verdicts.put(setting.name(), run.verdict);
                endings.add(run.work());
            }
        }
        endings.forEach(CompletableFuture::join);

        Report report = new Report(verdicts);
        report.table().forEach(System.out::println);
        boolean passed = report.isClean() && (report.isComplete() || !wanted.isEmpty());
        System.out.println(passed ? "The audit passed." : "The audit FAILED. The evidence is in " + folder);
        System.exit(passed ? 0 : 1);
    }
}
