package dev.vatline.runtime.logging;

import java.text.MessageFormat;
import java.util.ResourceBundle;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** A logger of each kind that writes to the running turn's log, from the level INFO up. None has any state. */
public final class Loggers {
    private Loggers() {}

    public static org.slf4j.Logger slf4j(String name) {
        return new Slf4jLogger(name);
    }

    public static System.Logger system(String name) {
        return new SystemLogger(name);
    }

    public static java.util.logging.Logger javaUtil(String name) {
        return new JavaUtilLogger(name);
    }

    /** Whether a static field can hold it. */
    public static boolean isLogger(Object value) {
        return value instanceof Slf4jLogger || value instanceof SystemLogger;
    }

    /** The JDK's two kinds of level have the same numbers. */
    private static Level levelOf(int severity) {
        if (severity >= System.Logger.Level.ERROR.getSeverity()) {
            return Level.ERROR;
        }
        return severity >= System.Logger.Level.WARNING.getSeverity() ? Level.WARN : Level.INFO;
    }

    private static final class Slf4jLogger extends LegacyAbstractLogger {
        Slf4jLogger(String name) {
            this.name = name;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return false;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable error) {
            TurnLog.write(level, name, () -> MessageFormatter.basicArrayFormat(pattern, arguments), error);
        }
    }

    private record SystemLogger(String name) implements System.Logger {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public boolean isLoggable(System.Logger.Level level) {
            return level.getSeverity() >= System.Logger.Level.INFO.getSeverity() && level != System.Logger.Level.OFF;
        }

        @Override
        public void log(System.Logger.Level level, ResourceBundle bundle, String message, Throwable error) {
            if (isLoggable(level)) {
                TurnLog.write(levelOf(level.getSeverity()), name, () -> message, error);
            }
        }

        @Override
        public void log(
                System.Logger.Level level, ResourceBundle bundle, String pattern, Object @Nullable ... arguments) {
            if (isLoggable(level)) {
                TurnLog.write(
                        levelOf(level.getSeverity()),
                        name,
                        () -> arguments == null || arguments.length == 0
                                ? pattern
                                : MessageFormat.format(pattern, arguments),
                        null);
            }
        }
    }

    private static final class JavaUtilLogger extends java.util.logging.Logger {
        JavaUtilLogger(String name) {
            super(name, null);
        }

        @Override
        public void log(LogRecord line) {
            if (isLoggable(line.getLevel())) {
                TurnLog.write(
                        levelOf(line.getLevel().intValue()),
                        getName(),
                        () -> new SimpleFormatter().formatMessage(line),
                        line.getThrown());
            }
        }
    }
}
