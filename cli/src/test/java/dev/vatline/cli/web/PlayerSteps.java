package dev.vatline.cli.web;

import dev.vatline.api.Promise;
import java.util.List;

interface PlayerSteps {
    Promise<Long> doubled(Promise<Long> number);

    Promise<Integer> measured(Promise<byte[]> page);

    Promise<Integer> tellKnownFirst(Promise<List<Playground>> others, Object item);
}
