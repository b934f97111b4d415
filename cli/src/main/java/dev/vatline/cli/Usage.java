package dev.vatline.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Checks of a command's options that their types cannot make. */
public final class Usage {
    private Usage() {}

    /** Ends the command as one that was misused, unless the condition holds. */
    public static void require(CommandSpec command, boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), otherwise);
        }
    }
}
