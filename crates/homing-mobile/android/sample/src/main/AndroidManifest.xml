<manifest xmlns:android="http://schemas.android.com/apk/res/android">
    <uses-permission android:name="android.permission.FOREGROUND_SERVICE" />
    <uses-permission android:name="android.permission.FOREGROUND_SERVICE_DATA_SYNC" />

    <application android:label="Homing sample" android:networkSecurityConfig="@xml/network_security">
        <activity android:name=".MainActivity" android:exported="true">
            <intent-filter>
                <action android:name="android.intent.action.MAIN" />
                <category android:name="android.intent.category.LAUNCHER" />
            </intent-filter>
        </activity>
        <!-- Android 15 gives this type six hours a day. An app that follows its driver uses `location`. -->
        <service android:name=".ShiftService" android:exported="false" android:foregroundServiceType="dataSync" />
    </application>
</manifest>
