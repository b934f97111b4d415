package dev.vatline.node.migration;

import java.util.Collection;

/** This release cannot take some stored data, and has not changed it. The message is for an operator. */
public final class CannotMigrateException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    CannotMigrateException(String message) {
        super(message);
    }

    CannotMigrateException(String subject, Collection<String> obstacles) {
        this("this release cannot take %s as it is, and has changed nothing: %s"
                .formatted(subject, String.join("; ", obstacles)));
    }
}
