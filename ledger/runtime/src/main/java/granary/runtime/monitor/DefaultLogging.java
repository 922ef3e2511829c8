package granary.runtime.monitor;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.core.spi.ContextAwareBase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback to write warnings to standard error, unless the application has a Logback file of its own. The
 * variable {@code GRANARY_LOG} names another level. This is code rather than XML because every node would otherwise
 * load an XML parser as it starts.
 */
public final class DefaultLogging extends ContextAwareBase implements Configurator {
    /** Names the file to which standard error is appended, if the process must bound that itself. */
    public static final String FILE_VARIABLE = "GRANARY_LOG_FILE";

    static final String OURS = "granary";

    /** Lowers the level to INFO, so that a node's log also says when it started, stopped and changed state. */
    public static void enableInfoLevel() {
        if (LoggerFactory.getLogger(OURS) instanceof ch.qos.logback.classic.Logger ours) {
            ours.setLevel(chosenLevelOr(Level.INFO));
        }
    }

    /** Drops all that the classes of this package log, unless {@code GRANARY_LOG} asks for it. */
    public static void silence(String packageName) {
        if (LoggerFactory.getLogger(packageName) instanceof ch.qos.logback.classic.Logger logger) {
            logger.setLevel(chosenLevelOr(Level.OFF));
        }
    }

    @Override
    public ExecutionStatus configure(LoggerContext context) {
        if (System.getProperty("logback.configurationFile") != null
                || DefaultLogging.class.getResource("/logback.xml") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        // A server replaces that stream later. See StandardError.
        var appender = new SanitizingAppender(text -> System.err.print(text));
        appender.setContext(context);
        appender.start();
        var root = context.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.WARN);
        root.addAppender(appender);
        // Netty warns if no interface has a hardware address, which it wants only for the names of channels.
        context.getLogger("io.netty.util.internal.MacAddressUtil").setLevel(Level.ERROR);
        context.getLogger(OURS).setLevel(chosenLevelOr(Level.WARN));
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static Level chosenLevelOr(Level usual) {
        return Level.toLevel(System.getenv("GRANARY_LOG"), usual);
    }
}
