package dev.vatline.cli.web;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import java.util.List;

interface PlayerSteps {
    Promise<Failure.Certainty> certaintyOf(Promise<Integer> result);

    Promise<Long> doubled(Promise<Long> number);

    Promise<Integer> measured(Promise<byte[]> page);

    Promise<Integer> tellKnownFirst(Promise<List<Playground>> others, Object item);
}
