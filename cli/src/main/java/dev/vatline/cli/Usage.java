package dev.vatline.cli;

import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_EXIT_CODE_LIST_HEADING;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_OPTION_LIST;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_PARAMETER_LIST;

import java.util.HashMap;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** What the commands' options and help need beyond their annotations. */
public final class Usage {
    private Usage() {}

    /** Ends the command as one that was misused, unless the condition holds. */
    public static void require(CommandSpec command, boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), otherwise);
        }
    }

    /** A positional parameter's field has a value only for the null checker, and an empty list says nothing. */
    static void hideEmptyParts(CommandLine commandLine) {
        var sections = new HashMap<>(commandLine.getHelpSectionMap());
        sections.put(SECTION_KEY_PARAMETER_LIST, help -> help.parameterList().replaceAll("(?m)^ +Default:.*\\R", ""));
        sections.put(
                SECTION_KEY_OPTION_LIST, help -> help.optionList().replaceAll("(?m)^ +Default: ?(\\[]|null)?\\R", ""));
        sections.put(
                SECTION_KEY_EXIT_CODE_LIST_HEADING,
                help -> help.exitCodeList().isEmpty() ? "" : "%nExit codes:%n".formatted());
        commandLine.setHelpSectionMap(sections);
    }
}
