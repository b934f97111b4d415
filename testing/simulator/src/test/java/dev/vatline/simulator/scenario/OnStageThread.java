package dev.vatline.simulator.scenario;

import java.lang.annotation.Inherited;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;

/** Vats find their {@link Stage} by its thread, so a test cannot have a thread apart from its set-up, as others do. */
@Inherited
@Retention(RetentionPolicy.RUNTIME)
@Timeout(value = 20, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SAME_THREAD)
@interface OnStageThread {}
