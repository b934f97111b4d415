package dev.vatline.cli.bench;

import dev.vatline.bench.balance.BalanceCommand;
import dev.vatline.bench.calls.CallsCommand;
import dev.vatline.bench.log.LogCommand;
import dev.vatline.bench.move.MoveBenchCommand;
import dev.vatline.bench.overload.OverloadCommand;
import dev.vatline.bench.promises.PromisesCommand;
import dev.vatline.bench.recover.RecoverCommand;
import dev.vatline.bench.sizes.SizesCommand;
import picocli.CommandLine.Command;

/** {@code vatline bench}. */
@Command(
        name = "bench",
        description = "Measure real nodes, with TLS and syncs on, and check every answer.",
        subcommands = {
            ChainCommand.class,
            CallsCommand.class,
            PromisesCommand.class,
            OverloadCommand.class,
            RecoverCommand.class,
            BalanceCommand.class,
            MoveBenchCommand.class,
            SizesCommand.class,
            LogCommand.class
        })
public final class BenchCommand {}
