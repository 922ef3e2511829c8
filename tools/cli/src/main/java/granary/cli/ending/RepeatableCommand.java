package granary.cli.ending;

import java.util.concurrent.Callable;

/** A command that takes effect once, however often and wherever it is run. */
public interface RepeatableCommand extends NamedRequest, Callable<Ending> {}
