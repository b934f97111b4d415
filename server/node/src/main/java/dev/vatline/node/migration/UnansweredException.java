package dev.vatline.node.migration;

import java.util.List;

/** Some programs or vats must be seen to first. The message has a paragraph for each, and is safe to print as it is. */
public final class UnansweredException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    UnansweredException(String summary, List<String> paragraphs) {
        super(summary + "\n\n" + String.join("\n\n", paragraphs));
    }
}
