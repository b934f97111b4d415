package dev.vatline.cli;

import dev.vatline.node.migration.UnansweredException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns whatever a subcommand throws into one line and an exit code: 2 for misuse, 1 for a failure. */
final class Errors {
    private static final int MOST_CAUSES = 16;

    private Errors() {}

    static int reportMisuse(ParameterException misuse, String[] arguments) {
        CommandLine command = misuse.getCommandLine();
        if (misuse.getMessage() != null && misuse.getMessage().startsWith("Missing required subcommand")) {
            command.usage(command.getErr());
            return ExitCode.USAGE;
        }
        List<String> near =
                misuse instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        String advice = near.isEmpty()
                ? "see '" + command.getCommandSpec().qualifiedName() + " --help'"
                : "did you mean '" + near.getFirst() + "'?";
        String mistake = describe(misuse)
                .replaceFirst("positional parameter at index [^ ]+ \\(([^)]*)\\)", "$1")
                .replaceFirst("^Unmatched (arguments?) (at|from) index [0-9]+", "Unexpected $1");
        command.getErr().println("vatline: " + mistake + " (" + advice + ")");
        return ExitCode.USAGE;
    }

    static int reportFailure(Exception failure, CommandLine command) {
        command.getErr()
                .println("vatline: "
                        + (failure instanceof UnansweredException ? failure.getMessage() : describe(failure)));
        // Adds the stack, which is off since it buries the one line that an operator needs. Turn it on to report a bug.
        // Its gain was not measured. See journal/design/switches.md.
        if (System.getenv("VATLINE_DEBUG") != null) {
            failure.printStackTrace(command.getErr());
        }
        return ExitCode.SOFTWARE;
    }

    static String describe(Throwable failure) {
        Throwable root = failure;
        for (int depth = 0; depth < MOST_CAUSES; depth++) {
            Throwable cause = root.getCause();
            if (cause == null
                    || (root.getMessage() != null && !root.getMessage().equals(cause.toString()))) {
                break;
            }
            root = cause;
        }
        String text = inWords(root);
        Throwable cause = root.getCause();
        if (cause instanceof FileSystemException) {
            text = text.replace(cause.toString(), inWords(cause));
        }
        return text.strip().replaceAll("\\s*\\R\\s*", "; ");
    }

    private static String inWords(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException missing -> missing.getFile() + " does not exist";
            case AccessDeniedException denied -> "no permission to use " + denied.getFile();
            case FileAlreadyExistsException taken -> taken.getFile() + " already exists";
            case NullPointerException bug -> "internal error (VATLINE_DEBUG=1 shows where): " + bug;
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }
}
