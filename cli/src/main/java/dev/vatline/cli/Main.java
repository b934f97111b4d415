package dev.vatline.cli;

import dev.vatline.cli.admin.AbandonCommand;
import dev.vatline.cli.admin.ArchiveCommand;
import dev.vatline.cli.admin.AuditLogCommand;
import dev.vatline.cli.admin.BackupCommand;
import dev.vatline.cli.admin.BreakCommand;
import dev.vatline.cli.admin.CallersCommand;
import dev.vatline.cli.admin.ClusterVersionCommand;
import dev.vatline.cli.admin.CyclesCommand;
import dev.vatline.cli.admin.ExportCommand;
import dev.vatline.cli.admin.FailuresCommand;
import dev.vatline.cli.admin.InitCommand;
import dev.vatline.cli.admin.InspectCommand;
import dev.vatline.cli.admin.LogsCommand;
import dev.vatline.cli.admin.NodeCommand;
import dev.vatline.cli.admin.NodesCommand;
import dev.vatline.cli.admin.OverrideCommand;
import dev.vatline.cli.admin.ParkedCommand;
import dev.vatline.cli.admin.PauseCommand;
import dev.vatline.cli.admin.PlacementCommand;
import dev.vatline.cli.admin.PromisesCommand;
import dev.vatline.cli.admin.QuotaCommand;
import dev.vatline.cli.admin.ReplicasCommand;
import dev.vatline.cli.admin.RestoreCommand;
import dev.vatline.cli.admin.ResumeCommand;
import dev.vatline.cli.admin.RetentionCommand;
import dev.vatline.cli.admin.RetireCommand;
import dev.vatline.cli.admin.StatusCommand;
import dev.vatline.cli.admin.TokenCommand;
import dev.vatline.cli.admin.WhyCommand;
import dev.vatline.cli.bench.BenchCommand;
import dev.vatline.cli.cluster.AuthorityCommand;
import dev.vatline.cli.cluster.ChaosCommand;
import dev.vatline.cli.cluster.ClusterCommand;
import dev.vatline.cli.cluster.RealLossCommand;
import dev.vatline.cli.demo.DemoCommand;
import dev.vatline.cli.programs.CallCommand;
import dev.vatline.cli.programs.DeployCommand;
import dev.vatline.cli.programs.EnvCommand;
import dev.vatline.cli.programs.HistoryCommand;
import dev.vatline.cli.programs.NewCommand;
import dev.vatline.cli.programs.ProgramsCommand;
import dev.vatline.cli.programs.RollbackCommand;
import dev.vatline.cli.programs.ServicesCommand;
import dev.vatline.cli.programs.TopicsCommand;
import dev.vatline.cli.programs.TypeScriptCommand;
import dev.vatline.cli.programs.UpgradeCommand;
import dev.vatline.cli.programs.VatsCommand;
import dev.vatline.cli.programs.VersionsCommand;
import dev.vatline.cli.sim.SimCommand;
import dev.vatline.node.telemetry.Version;
import dev.vatline.platform.netty.HostNames;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code vatline} command. Each subcommand is a {@code Callable<Integer>} that returns its exit code. */
@Command(
        name = "vatline",
        description = "Durable promise pipelining in E-order, across machines.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        sortOptions = false,
        scope = ScopeType.INHERIT,
        versionProvider = Main.Release.class)
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NewCommand.class,
            DeployCommand.class,
            UpgradeCommand.class,
            RollbackCommand.class,
            VersionsCommand.class,
            ProgramsCommand.class,
            TypeScriptCommand.class,
            VatsCommand.class,
            ServicesCommand.class,
            TopicsCommand.class,
            HistoryCommand.class,
            CallCommand.class,
            EnvCommand.class,
            NodeCommand.class,
            InitCommand.class,
            StatusCommand.class,
            WhyCommand.class,
            PromisesCommand.class,
            InspectCommand.class,
            BreakCommand.class,
            CyclesCommand.class,
            ParkedCommand.class,
            FailuresCommand.class,
            LogsCommand.class,
            AuditLogCommand.class,
            NodesCommand.class,
            RetireCommand.class,
            PlacementCommand.class,
            ReplicasCommand.class,
            ClusterVersionCommand.class,
            QuotaCommand.class,
            PauseCommand.class,
            ResumeCommand.class,
            CallersCommand.class,
            RetentionCommand.class,
            OverrideCommand.class,
            AbandonCommand.class,
            TokenCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            RestoreCommand.class,
            ExportCommand.class,
            ChaosCommand.class,
            AuthorityCommand.class,
            BenchCommand.class,
            RealLossCommand.class,
            SimCommand.class,
            HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        HostNames.keepAnswersBriefly();
        String encoding = System.getProperty("sun.jnu.encoding");
        if (!"UTF-8".equals(encoding) && String.join("", arguments).contains("\uFFFD")) {
            System.err.println("vatline: an argument is not text in " + encoding + ": set LC_ALL to a UTF-8 locale");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        System.exit(commandLine(arguments).execute(arguments));
    }

    /** Reading every subcommand's options takes a fifth of a second, so only the one that is named is read. */
    static CommandLine commandLine(String... arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> type != HelpCommand.class
                        && arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var commandLine = new CommandLine(new Main());
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer(
                        "'prepare' records a cache for quick starts, as when an image is built. In a checkout, 'test' runs every check, 'audit' checks the manual's promises from outside, and 'release' builds the archive.");
        Usage.hideEmptyParts(commandLine);
        return commandLine
                .registerConverter(Path.class, LocalPath::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(Errors::reportMisuse)
                .setExecutionExceptionHandler((failure, command, parsed) -> Errors.reportFailure(failure, command));
    }

    static final class Release implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"vatline " + Version.NAME};
        }
    }
}
