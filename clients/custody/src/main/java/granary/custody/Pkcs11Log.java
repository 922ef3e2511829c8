package granary.custody;

import org.slf4j.LoggerFactory;
import org.xipki.pkcs11.wrapper.Logger;

/** Passes the PKCS#11 wrapper's log to SLF4J at debug level. Its own debug lines hold arguments, and are dropped. */
final class Pkcs11Log implements Logger {
    private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(Pkcs11Library.class);

    @Override
    public void error(String format, Object... arguments) {
        info(format, arguments);
    }

    @Override
    public void warn(String format, Object... arguments) {
        info(format, arguments);
    }

    @Override
    public void info(String format, Object... arguments) {
        LOG.debug(format, arguments);
    }

    @Override
    public void debug(String format, Object... arguments) {}

    @Override
    public void trace(String format, Object... arguments) {}

    @Override
    public boolean isWarnEnabled() {
        return LOG.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
        return LOG.isDebugEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
        return false;
    }

    @Override
    public boolean isTraceEnabled() {
        return false;
    }
}
