"""Tells each story again and again, until the callers make no more requests."""

import random
import threading
import time
import traceback

from record import STORY_MEMBERS, entry_of
from stories import STORIES, TELLERS
from stories.story import COMMANDS_AT_ONCE, MONEY, Abandoned, Story, money


class Storytellers:
    def __init__(self, callers, seed, titles):
        self.callers, self.recorder, self.dice, self.threads, self.newest = callers, callers.recorder, random.Random(seed), [], {}
        self.stories = [tell for tell in STORIES if "all" in titles or tell.__name__ in titles]
        self.commands = threading.Semaphore(COMMANDS_AT_ONCE)

    def start(self):
        Story("assets", self.callers, self.dice, self.commands).arrange(
            *({"type": "define-asset", "asset": money(member), "issuer": member, "scale": 0, "currency": MONEY} for member in STORY_MEMBERS))
        self.threads = [threading.Thread(target=self.repeat, args=[tell, random.Random(self.dice.random())], name=tell.__name__, daemon=True)
                        for tell in self.stories for _ in range(TELLERS.get(tell, 1))]
        for thread in self.threads:
            thread.start()

    def repeat(self, tell, dice):
        pause = dice.uniform(0, min(120, STORIES[tell]))
        while not self.callers.no_more.wait(pause):
            self.tell_once(tell, dice)
            pause = dice.uniform(0.5, 1.5) * STORIES[tell]

    def tell_once(self, tell, dice, *more):
        story, end, began = Story(tell.__name__, self.callers, dice, self.commands), "told", time.time()
        self.newest[threading.current_thread()] = story
        try:
            tell(story, *more)
        except Abandoned:
            end = "abandoned"
        except Exception:
            end = "surprise"
            self.recorder.say("surprise", trace=f"{story.name}: {traceback.format_exc()}")
        story.close()
        self.recorder.note("story", title=story.title, end=end, began=began)
        story.has_ended = True

    def unfinished(self):
        return [story for thread in self.threads if (story := self.newest.get(thread)) and not story.has_ended]

    def recall(self):
        """Gives the stories that are under way, which must now end. Later ones do not take their turns to run commands."""
        self.commands = threading.Semaphore(COMMANDS_AT_ONCE)
        return self.unfinished()

    def close(self):
        for story in list(self.newest.values()):
            story.close()

    def read_feeds(self):
        for member in STORY_MEMBERS:
            cursor = 0
            while (shown := self.callers.insist(f"/v1/members/{member}/entries?cursor={cursor}"))["entries"]:
                self.recorder.note("story-feed", entries=[entry_of(it) for it in shown["entries"]])
                cursor = shown["next_cursor"]
