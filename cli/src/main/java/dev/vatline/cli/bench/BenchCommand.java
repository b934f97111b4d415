package dev.vatline.cli.bench;

import picocli.CommandLine.Command;

/** {@code vatline bench}. */
@Command(
        name = "bench",
        description = "Measure real nodes, with TLS and syncs on, and check every answer.",
        subcommands = {
            ChainCommand.class,
            CallsCommand.class,
            CallersCommand.class,
            PromisesCommand.class,
            OverloadCommand.class,
            FaultCommand.class,
            RecoverCommand.class,
            BalanceCommand.class,
            MoveBenchCommand.class,
            SizesCommand.class,
            LogCommand.class
        })
public final class BenchCommand {}
