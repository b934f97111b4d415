package dev.vatline.cli.web;

import dev.vatline.api.Promise;

interface PlayerSteps {
    Promise<Long> doubled(Promise<Long> number);
}
